# A reused path was taken for the renamed file

A model tester found this in 0.3.0. `restore` deleted, `undo` moved and `cherry-pick` patched another file that had taken over a path.

- **Cause.** Renames were followed by path, through deletions and replacements.
- **Fix.** `remote/renames.rs` follows a version and its related descendants, also through a rename whose old path the same change refills.
- **Cost.** `undo` and `cherry-pick` read the logs of each file that has changed since.
- **Tests.** `restore_and_undo_keep_another_file_at_the_new_path`, `cherry_pick_follows_a_file_whose_path_was_reused`.
