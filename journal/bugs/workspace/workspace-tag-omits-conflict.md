# A tag of a fresh clone omitted a file with a conflict

- **Found by** a model tester.
- **Symptom.** `tag create` exited with 0, and the tag lacked the file for good.
- **Cause.** `clone` writes no version of such a file, and the tag has the workspace's versions.
- **Fix.** The command exits with 3 and names the file.
- **Cost.** One more scan of the workspace's state.
- **Test.** `test_tag_of_a_workspace_refuses_a_file_that_a_conflict_has_left_out`.

Another tester found that the check missed a path whose deletion the workspace had synced, and the files below a path that is also a file
(`a_tag_omits_no_file_that_a_conflict_has_kept_from_the_workspace`). A tag with the directory instead is allowed, since `--on-conflict newest` chooses that too.
Its hint dropped the workspace's pin, so the repeated command tagged the heads (`the_hint_of_a_refused_tag_keeps_the_pinned_tree`).
