# A merge into the branch of a tag restored a deleted file

- **Found by** a model tester, on a real cluster.
- **Symptom.** A workspace added and deleted a file since its last `sync`, and was tagged. A merge of a branch from in between brought the file back. Two renames gave a false conflict.
- **Cause.** The tag had no line for a file that its numbered tree lacks too, so the base took the file for a later one.
- **Fix.** The workspace knows its deletion, and now writes a removal for it. The reader locates every removal. To guess the deletion in the reader is unsafe: after two renames by a colleague, the base would have the file at two paths, and each side would seem to have deleted one.
- **Cost.** Such a tag differs from its number, so its branch is stored as copies. Tags of 0.4.0 and earlier lack the line, and keep the bug.
- **Test.** `a_file_that_a_tagged_workspace_added_and_deleted_stays_deleted`, and the scenario `branches/merge_into_tag_branch_restores_deleted_file`.
