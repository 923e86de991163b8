# A purged head kept its fix from being merged

- **Found by** a model tester, on a real cluster.
- **Symptom.** A branch inherited a purged version. In a new clone, `merge` of the fix asked for a `sync` that always failed.
- **Cause.** A file that no sync can write counted as outdated.
- **Fix.** If only the source has changed the file, its version arrives with the purged head as its parent. `cherry-pick`, and a merge that deletes or moves the file, still refuse, and name the `put` that replaces the head.
- **Cost.** None.
- **Test.** `test_a_merge_replaces_a_purged_head`, `test_a_refusal_names_the_replacement_of_a_purged_head`.
