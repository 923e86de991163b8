# The purge of a shared base filled every site's reserve

- **Found by** a model tester, with 100 edited copies of one purged file.
- **Symptom.** Each copy became a snapshot, at all sites at once, until 1.4 MB were free. Catalogs could no longer write.
- **Cause.** An inline record that replaces another skips the reserve, on the assumption that the old one releases as much. That holds only for a single dependant.
- **Fix.** A purge with several dependants waits while less than 24 MiB are free, like the compaction that follows it.
- **The growth.** The copies had equal ranks, so none could be the base of another. The first now takes the rank of a new content, and the others become deltas on it where that halves their bytes.
  A lower rank keeps what ranks are for: every base has a smaller one than its dependants, and no chain is deeper than its rank. Each further dependant is encoded twice.
- **Test.** `purge_of_a_shared_base_leaves_the_reserve_of_the_catalog`, and `dependants_of_a_purged_base_share_one_snapshot_within_the_depth_limit`.
