# `restore` and `cherry-pick` wrote another spelling than the version's

- **Found by** a model tester.
- **Symptom.** `restore . --change N` kept a later case of a name, and a picked or restored file got the case of a deleted one.
- **Cause.** Only values were compared, and the state has the spelling of a path's last deletion.
- **Fix.** An absent file takes the spelling of its new version. After a tree is restored, the names at or below the given path get their former case.
- **Cost.** One scan of the workspace for each name that changes.
- **Test.** `restore_of_a_tree_gives_files_and_directories_their_former_case`, `cherry_pick_of_a_new_file_ignores_the_case_of_a_deleted_one`.
