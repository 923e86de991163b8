# A lost version was refused or deleted beside a move

- **Found by** a model tester, after a restore.
- **Symptom.** `save` called the lost version a stale edit. Once it was stored, `resolve` by a colleague who had moved the file deleted it, with status 0.
- **Cause.** Such a version has no parent. A file without one was compared with the last content before a deletion, even beside a head with content. And it gets another file id, so the move was not taken for its own.
- **Fix.** That comparison needs all heads to be deletions. A file that is absent because of a move is no decision against any head, so `resolve` needs `--take` or `--force`.
- **Test.** `test_a_lost_version_survives_a_move_after_the_restore`.

**Open.** If the restore has lost the move too, the next `save` stores a new file and a plain deletion, so `resolve` of the old path deletes a colleague's edit. `branches/resolve_drops_edit_beside_lost_move` is expected to fail.
