# The purge of a shared base filled every site's reserve

- **Found by** a model tester, with 100 edited copies of one purged file.
- **Symptom.** Each copy became a snapshot, at all sites at once, until 1.4 MB were free. Catalogs could no longer write.
- **Cause.** An inline record that replaces another skips the reserve, on the assumption that the old one releases as much. That holds only for a single dependant.
- **Fix.** A purge with several dependants waits while less than 24 MiB are free, like the compaction that follows it.
- **Limit.** The copies still become snapshots. They have equal ranks, so none may be the base of another.
- **Test.** `purge_of_a_shared_base_leaves_the_reserve_of_the_catalog`.
