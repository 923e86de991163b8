# `sync` fails once for a move across a bind mount

- **Found by** a model tester. It is open, and 0.4.0 has it too.
- **Symptom.** A colleague's move into or out of a bind-mounted directory gives status 1 with "it changed while the command ran". The next `sync` succeeds, and nothing is lost.
- **Cause.** Not isolated. Probably the hard link that stages the move alters the source's change time before the copy across mounts.
- **Test.** `branches/sync_fails_for_move_across_bind_mount` is expected to fail.
