# A rebuilt state took an undo for an outdated file

A model found it by reading the code.

- **Showed:** after `.deltastore/` was deleted, `sync` overwrote each edit that equalled an earlier version.
- **Cause:** the bytes of the two cases are the same.
- **Fix:** the user decides. The file is an unsaved copy of that version, which `sync` keeps, `revert` and `resolve` drop, and only a `save` that names it stores.
- **Wrong guess:** the first fix compared the file's times with those of the versions. A tester showed that `chmod -R` then made outdated files unsaved work, which a plain `save` stored over a colleague's version. No file time separates the cases.
- **Cost:** after `init` in an outdated tree, `sync` exits with 3 until `revert` has run.
- **Test:** `test_a_rebuilt_state_keeps_an_edit_back_to_an_earlier_content`, `test_only_a_named_save_stores_an_old_version_of_a_rebuilt_state`.
- **Open:** a file that was deleted or moved away looks like one that was never synced, so `sync` restores it. Taking it for a deletion would delete the files of every partial tree. The expected failures start with `a_rebuilt_state_keeps_an_unsaved`.
