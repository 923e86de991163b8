# What an unattended purge selects

**Problem.** `purge PATH --yes` selected the file's log, so a repetition also erased the versions that were saved since. Three rounds of fixes recorded the first run: locally, in a claim at a majority of sites, and by history. They needed about 130 lines, had six defects of their own, and could not work where no record survived: after status 1 on another machine, and after a restore. See `../bugs/purge/repeated-purge-erases-later-versions.md`.

| option | result |
|---|---|
| record the first run | As above. |
| only `--version` | Safe, but a file with thousands of versions exceeds a command line on Windows. |
| a digest that must match the whole log | Safe, but the repetition that status 4 prescribes is refused once someone has saved a clean version. |
| **a digest that matches the oldest versions of the log** | Chosen. The digest is a hash chain over the ids, so the command finds the previewed versions without any record. It keeps later ones, and exits with 3. A concurrent version that sorts earlier breaks the match, and then nothing is purged. |

**`--yes` alone** stays valid for a file with one content, which is the usual leaked key and most scripts. Logs only grow, so an earlier run selected that same content. The first idea stopped there, and was wrong: a log can lack versions after a restore of a backup from before the file, after a forced recovery, and at a site that cannot reach the others. The command refuses in those three cases, and also if an earlier purge of the path named another content with `--hash`. None of these tests selects anything; each only refuses.

**Cost.** A script that purges a whole file with several contents runs a preview first. In a cluster that was ever restored, it always does. A purge takes one round less in the system depot's log.

**Test.** The `test_repeated_purge_*` tests in `test_purge.py` and `test_restore_history.py`, and `test_digest_names_only_the_previewed_versions_of_its_file`.
