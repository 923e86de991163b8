# `sync` advised a `revert` that did nothing

- **Found by** a model tester, on a real cluster.
- **Symptom.** Two users had created one path. `revert PATH` exited with 0, and `sync` stayed at status 3.
- **Cause.** `revert` keeps a file that derives from no version, and the advice did not tell such a file apart.
- **Fix.** It names `rm --force` for one.
- **Test.** The scenario `artist/revert_advised_by_sync_does_nothing`.
