# A merge into a tag's branch omits a file that was added again

- **Found by** a model tester, on a real cluster.
- **Symptom.** A workspace adds and deletes a file, and is tagged after a colleague has added and deleted that path again. `merge` of a branch with the second file reports "has all changes".
- **Cause.** The tag lists the path as removed, without a version. `locate_tagged_file` takes the last deletion before the time of the tag for its own. This came with [the record of such deletions](tag-omits-own-deletion.md).
- **Fix.** If the tag's numbered tree lacks the file, the first deletion after that number counts.
- **What remains.** A tag names no deletion, so this is exact only for one addition and deletion since the last `sync`. After several, a merge can restore the file, as in 0.4.0. For a file of the numbered tree, the last deletion still counts.
- **Test.** The scenario `branches/merge_into_tag_branch_omits_file_added_again`, and the expected failure `test_a_file_that_a_tagged_workspace_deleted_twice_stays_deleted`.
