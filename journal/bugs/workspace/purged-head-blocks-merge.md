# A purged head kept its fix from being merged

- **Found by** a model tester, on a real cluster.
- **Symptom.** A branch inherited a purged version. In a new clone, `merge` of the fix asked for a `sync` that always failed.
- **Cause.** A file that no sync can write counted as outdated.
- **Fix.** If only the source has changed the file, its version arrives with the purged head as its parent. `cherry-pick`, and a merge that deletes or moves the file, still refuse.
- **Cost.** None.
- **Test.** `test_a_merge_replaces_a_purged_head`.
