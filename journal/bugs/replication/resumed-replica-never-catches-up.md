# A replica that resumed in a busy depot never caught up

- **Found by** a pause of 58 s at [full size](../../measurements/full-size-of-0.4.0.md). Earlier runs had ended with the pause.
- **Symptom.** Four minutes after it had resumed, the replica had numbered nothing and used 11 GB. At its site, locks, polls and mounts timed out, and 500 or more commands and replayed changes failed each minute.
- **Cause.** Changes of several files make nearly the whole gap an ancestor of each new commit. Each of 440 commits a second fetched and applied those ancestors by itself, and all 512 blocking threads waited for the catalog's writer.
  Pulls took `fetch_lock` only once a transfer was slow, and on a LAN none is.
- **Fix.** A pull takes that lock before it asks for more than eight ancestors. The next in line finds its parents present.
- **Wrong guess.** The first traces showed the async threads waiting for the writer, so we moved commits off them. That moved the queue to the blocking threads. Stack dumps of the live node showed the callers at once.
- **Cost.** Such pulls of one partition run in series. In the repeated run, no command failed, and the replica had nothing pending about a minute after it resumed. Locks still took up to 10 s meanwhile.
- **Test.** The simulation scenario `concurrent_commits_fetch_a_gap_once` takes 38 fetches. Without the fix it should take 60, which was counted and not run.
- **Open.** Why one stuck replica of three denied its site a quorum was not traced.
