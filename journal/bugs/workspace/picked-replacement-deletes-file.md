# A picked replacement deleted the file

- **Found by:** a model tester, before the fault was released.
- **Symptom:** a change ran `rm hero; mv draft hero`. In a branch without `draft`, `cherry-pick` deleted `hero` and exited with 0.
- **Cause:** the pick splits such a change into a deletion and a rename. With `draft` absent and `hero` present, the rename counted as already applied, so only the deletion was planned.
- **Fix:** if the same change deletes or moves the file at the new path, `convert_sourceless_renames` makes the rename write the change's version there.
- **Cost:** no additional request. If the branch has edited `hero`, the pick reports it as unmergeable.
- **Test:** `cherry_pick_replaces_a_file_although_the_branch_lacks_the_moved_source`.
