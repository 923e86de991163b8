# The add-on forgot or kept the wrong version of a scene

Model testers found these with real Blender.

| trigger | symptom | cause and fix |
|---|---|---|
| Save As to a backup, and back | A colleague's version was replaced without a conflict. | The new file had no version. The session now keeps the version of each file that Save As has left, until the next load. |
| Save Version of a scene with a stale library | Only the bytes were checked. | It now passes `--loaded` for each file that a session has recorded, and records the new version for that session. |
| Ctrl+S, `save` in a terminal, Save Version | A conflict with one's own version | An unmodified working file with the scene's stamp now gives its version. |

**Open**, and harmless apart from the false conflict: another Ctrl+S between the terminal's `save` and Save Version, also of a library (the expected failure `save_library_after_terminal`), and Recover Last Session after Save Version.
The last undo step has the stamp from before the save, like an autosave of another session, which must conflict. No fix was tried.

**Tests.** `save_as_backup_and_back`, `save_stale_library`, `save_library_twice` and `save_after_terminal` in `tests/system/blender/scenarios.py`, and the expected failure `save_recovered_session`.

**Undone.** Commit 52d8b168 let a recovered scene succeed the versions that its own session had saved. A model tester showed that an autosave from before those versions then replaced them in the head without a conflict, which is worse than the false conflict.
