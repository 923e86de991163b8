# The stale check failed on Windows when it downloaded a version twice

**Found by** CI: under Wine, `save` after the `undo` of a move over another file exited with 1 and `File exists`.

**Cause.** One version can be both the text that a command wrote and a candidate for the editor's base. Both downloads had the same name, and the first was still open.

**Fix.** Each download has its own subdirectory of the check's temporary directory. That costs one more `mkdir` for each.

**Test.** `the_undo_of_a_move_over_another_file_is_no_stale_edit`, with the Windows client.
