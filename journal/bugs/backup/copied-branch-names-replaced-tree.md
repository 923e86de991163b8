# After a restore, a branch of copies merged from another tree

- **Found by** a model tester, on a real cluster.
- **Symptom.** A backup had a branch in one depot, but not the last change of its source in another. After the restore, `merge` omitted the next save of the source, and the merge back deleted its file.
- **Cause.** `branch_origin` has a number or a tag's name, which the restored cluster gives to another tree.
- **Fix.** The first copy also has `branch_digest`. If that differs, the branch has no source, and `merge` finds no common ancestor. Clients of 0.4.0 cannot parse a longer `branch_origin`, and copy unknown attributes, so the new one starts with a hash of its origin.
- **Cost.** One request for each such branch. Those of 0.4.0 have no digest, and keep the bug.
- **Test.** `test_copied_branch_has_no_source_that_a_restore_has_replaced`.
