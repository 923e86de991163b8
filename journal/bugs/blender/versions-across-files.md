# The add-on forgot or kept the wrong version of a scene

Model testers found these with real Blender.

| trigger | symptom | cause and fix |
|---|---|---|
| Save As to a backup, and back | A colleague's version was replaced without a conflict. | The new file had no version. The session now keeps the version of each file that Save As has left, until the next load. |
| Save Version of a scene with a stale library | Only the bytes were checked. | It now passes `--loaded` for each file that a session has recorded, and records the new version for that session. |
| Ctrl+S, `save` in a terminal, Save Version | A conflict with one's own version | An unmodified working file with the scene's stamp now gives its version. |
| Save Version, quit, Recover Last Session | A conflict with one's own version | The last undo step has the stamp from before the save. The scenes now also hold an id of their load, and a recovered one succeeds the versions that this load has saved. |

**Open**, and harmless apart from the false conflict: another Ctrl+S between the terminal's `save` and Save Version.

A recovered scene follows only Save Versions without a conflict, each the parent of the next. Such a version has nothing of a colleague that its parent lacks, whereas one in a conflict may
have a merge by hand. An earlier autosave of the same load also succeeds them, as Undo does. An undo step before each save would tell the two apart, but would lengthen the artist's undo history; it was not built.

**Tests.** `save_as_backup_and_back`, `save_stale_library`, `save_library_twice`, `save_after_terminal`, `save_recovered_session`, `save_recovered_session_after_colleague` and `recover_scene_from_before_conflict` in `tests/system/blender/scenarios.py`.
