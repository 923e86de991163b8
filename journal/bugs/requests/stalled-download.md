# A stalled download delayed the rebuilds of other files

A model tester listed this for 0.3.0, from the journal.

- **Cause.** A content that is rebuilt while it arrives waited for its chunks on the threads of the shared pool.
- **Fix.** After 2 s without a chunk that rebuild ends, and it is repeated when all chunks have arrived.
- **Cost.** On a link below 1 MiB/s, the rebuild follows the download.
- **Tests.** `stalled_read_releases_its_thread_and_can_be_repeated`.
