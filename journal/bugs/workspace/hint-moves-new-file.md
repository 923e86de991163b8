# A hint put a new file over a renamed one

The workspace model found this (seeds 903501 and 1004507). Two users renamed a file, and one saved a new file at its old path. The hint `resolve --into` replaced the renamed file with that.

- **Cause.** A change has one version for each path, so this is stored like a copy and an edit. Also, `mv` of a new file to the old path split the unsaved rename.
- **Fix.** If an edit was saved with a copy of its parent, the hint names both commands, and `--json` has `new_paths` instead of `moved_to`. `mv` keeps the rename whole.
- **Cost.** The hint reads one change for each version that is concurrent with the rename.
- **Tests.** `an_edit_survives_a_new_file_at_the_old_path_of_a_concurrent_rename`, `a_rename_is_saved_whole_after_a_new_file_was_moved_to_its_old_path`.
