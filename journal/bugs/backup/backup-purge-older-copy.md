# `backup purge` kept the bytes in an older copy of a backup

- **Found by** a model tester, by reading.
- **Symptom.** `backup purge COPY --yes` exited with 0 and erased nothing, although the manual says to run it for each copy.
- **Cause.** Only `backup create` copied the records of purges, and that replaces the older state.
- **Fix.** The command lists the cluster's purges. With `--yes` it checks the history and copies their records, as an interrupted run does. If that fails, it erases what it knows and exits with 1.
- **Cost.** One request, and a scan of the catalog if the copy lacks a purge. The command waits for a configured cluster that is down.
- **Test.** `test_purge_of_an_older_copy_erases_the_contents_of_later_purges`

It still exited with 0 and kept the bytes without a configured cluster and, as another model tester found, at a cut-off site, with another history that had no such purge, and if the copy had lost the version's record.
It took one site's list for the cluster's, checked the history only if that list had a purge to copy, and chose those by the copy's versions. It now always checks the history, reads the system depot's log at all sites, and chooses by the stored contents. It exits with 1 without a cluster or with two silent sites.
That costs a request for each partition in use, and a script without a login must name its purges with `--id`. The tests are the one above, `test_purge_of_a_backup_erases_what_it_knows_and_fails_while_two_sites_are_silent` and `test_purge_of_an_older_copy_erases_the_content_of_a_damaged_version`.
