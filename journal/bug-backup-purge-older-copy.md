# `backup purge` kept the bytes in an older copy of a backup

- **Found by** a model tester, by reading.
- **Symptom.** `backup purge COPY --yes` exited with 0 and erased nothing, although the manual says to run it for each copy.
- **Cause.** Only `backup create` copied the records of purges, and that replaces the older state.
- **Fix.** The command lists the cluster's purges. With `--yes` it checks the history and copies their records, as an interrupted run does. If that fails, it erases what it knows and exits with 1. Without a configured cluster it only warns.
- **Cost.** One request, and a scan of the catalog if the copy lacks a purge. The command waits for a configured cluster that is down.
- **Test.** `test_purge_of_an_older_copy_erases_the_contents_of_later_purges`
