# A hint named the wrong new path

A model tester found this in 0.3.0. With two equal files, or `cp` and `mv` in one save, `resolve --into` was advised to save an edit into another file.

- **Cause.** All equal new files got one source, and the first copy in a change counted as the rename.
- **Fix.** Equal files are paired one to one by name and directory. A change does not record which copy is the rename, so several are all listed and none is chosen.
- **Cost.** `undo`, `cherry-pick` and `restore` treat such a change as a deletion and additions.
- **Tests.** `the_new_path_of_a_rename_is_never_guessed`.
