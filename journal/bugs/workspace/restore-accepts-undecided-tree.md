# `restore` accepted an incomplete tree, and decided conflicts

- **Found by** a model tester, by reading.
- **Symptom.** `restore --change` exited with 0 after it wrote half of a large save, or the newest head of a conflict.
- **Cause.** It used only the heads of the fetched tree.
- **Fix.** It changes nothing and gives status 3, like `branch create`. `--on-conflict newest` decides. A single file, or a directory outside the unfinished operation, is never incomplete.
- **Cost.** One more request if the tree of the workspace is incomplete.
- **Test.** `restore_refuses_only_the_directories_that_are_incomplete`, `restore_decides_a_conflict_only_on_request`.
