# A clone took the locks of a moved workspace

A model tester found this. After a move and a new clone at the former path, the moved workspace could not save its locked file.

- **Cause.** Any workspace at the recorded root counted as the original of a copy, and a clone recovered the locks of its path.
- **Fix.** Only a workspace with the same random id is the original. A clone recovers no locks; `init` does.
- **Cost.** The state has a new setting. A clone at the path of a deleted workspace shows its locks in `status` only after `edit` or `lock`.
- **Test.** `a_clone_at_the_former_path_leaves_the_locks_to_the_moved_workspace`.
