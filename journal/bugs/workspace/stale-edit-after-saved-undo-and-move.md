# A stale edit passed after one save of `undo` and `mv`

- **Found by** a tester of the fixes; 0.3.0 has it too.
- **Symptom.** An editor's old buffer, written after that save, removed a colleague's edit with status 0.
- **Cause.** `record_rename_origins` took any value but the parent's for an editor's write, which ends the check.
- **Fix.** It also accepts the value that a command wrote, and then keeps the parent among the compared versions.
- **Cost.** The first edit after such a save is compared, like one after a sync.
- **Test.** `tests/scenarios/stale_edit_passes_after_saved_undo_and_move.py`.
