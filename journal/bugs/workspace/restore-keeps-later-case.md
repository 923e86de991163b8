# `restore` and `cherry-pick` wrote another spelling than the version's

- **Found by** a model tester.
- **Symptom.** `restore . --change N` kept a later case of a name, and a picked or restored file got the case of a deleted one.
- **Cause.** Only values were compared, and the state has the spelling of a path's last deletion.
- **Fix.** An absent file takes the last name of its new version, unless that has another path, as the source of a move does; taking its directories too renamed one above the given path for everyone. After a tree is restored, the names at or below that path get their former case. Their locks are taken before the first write, also in `undo` and `cherry-pick`.
- **Cost.** One scan of the workspace for each name that changes. `revert` of a restored file looks up the spelling of its parent.
- **Test.** `restore_of_a_tree_gives_files_and_directories_their_former_case`, `cherry_pick_of_a_new_file_ignores_the_case_of_a_deleted_one`, `restore_of_deleted_files_keeps_the_case_of_a_directory_above_them`, `restore_and_undo_change_nothing_without_the_lock_for_a_change_of_case`.
- **Open.** After `rm a; mv c A`, `revert c` brings `a` back as `A` until the next sync, because only named files are looked up. The expected failure is `revert_of_the_old_path_gives_a_replaced_file_its_saved_case`.
- **Open.** A directory that `undo` or `cherry-pick` brings back has the case of its last deletion. The expected failure is `undo_of_two_moves_gives_a_directory_its_former_case`.
- **Open.** After `mv d D; rm D/b`, `revert .` leaves `D/`. The expected failure is `revert_of_a_removal_in_a_respelled_directory_gives_that_its_saved_case`.
