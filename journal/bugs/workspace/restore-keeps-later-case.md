# `restore` and `cherry-pick` wrote another spelling than the version's

- **Found by** a model tester.
- **Symptom.** `restore . --change N` kept a later case of a name, and a picked or restored file got the case of a deleted one.
- **Cause.** Only values were compared, and the state has the spelling of a path's last deletion.
- **Fix.** An absent file takes the whole path of its new version, except for the directories that keep other files; taking those too renamed one above the given path for everyone. After a tree is restored, the names at or below that path get their former case. After `undo` and `cherry-pick`, so do the added files and the directories that have no others. Locks are taken before the first write.
- **`revert`** kept the case of an unsaved rename after `rm` or a second `mv`, because the state has a parent's spelling only while that is the source. It now takes the path from the parent version.
- **`mv`** into `Art/` wrote `art/` if unsaved removals had emptied that, because removed files voted on their directory's name. Random chains of renames showed this, in seeds 17, 223 and 1310.
- **Cost.** One scan of the workspace for each name that changes. `revert` looks up each removed or replaced file, or lists their directory if they are many.
- **Test.** `restore_of_a_tree_gives_files_and_directories_their_former_case`, `cherry_pick_of_a_new_file_ignores_the_case_of_a_deleted_one`, `restore_of_deleted_files_keeps_the_case_of_a_directory_above_them`, `restore_and_undo_change_nothing_without_the_lock_for_a_change_of_case`.
- **Further tests.** The three in `tests/model/spellings.rs`, which passed 3,000 seeds each, and those of `revert` and `undo` in `names.rs`.
