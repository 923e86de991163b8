# `sync` split a move by another program

- **Found by** a model tester of 0.3.0.
- **Symptom.** After two opposite moves in a file manager, `sync` and `save` left the file under no name.
- **Cause.** `sync` knew only the renames of `mv`, and adopted the equal head at the new path.
- **Fix.** If a file that would advance is missing or untracked, `sync` detects renames as `save` does.
- **Cost.** One scan in such a sync.
- **Test.** `a_sync_does_not_split_a_move_by_another_program`.
