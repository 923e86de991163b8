# A rebuilt state took an undo for an outdated file

A model found it by reading the code.

- **Showed:** after `.deltastore/` was deleted, `sync` overwrote each edit that equalled an earlier version.
- **Cause:** the bytes of the two cases are the same.
- **Fix:** the file is outdated only if its modification and change times precede every later version. Otherwise it is an unsaved copy of that version, which `sync` names and `revert` drops.
  Keeping all such files would leave the real edits among hundreds of outdated ones. An undo is still missed if the client's clock is behind the cluster's by more than the time between the save and the undo.
- **Cost:** a tree that was copied before `init` needs `revert` or `sync --exact` for its outdated files.
- **Test:** `test_a_rebuilt_state_keeps_an_edit_back_to_an_earlier_content`.
