# `blame` credits the merge after a rename in a copied branch

- **Found by** a model tester, on a real cluster.
- **Symptom.** A line that was merged into the renamed file is shown with the merge, and not with its source.
- **Cause.** `find_source` needs an equal `file_id` or an equal path, and a branch that is stored as copies has neither after a rename.
- **Fix.** Failing both, it takes the source's file at another path that this file has had.
- **Test.** The scenario `branches/blame_credits_merge_after_rename_in_copied_branch`.
