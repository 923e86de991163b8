# Save Copy turned the add-on's check for other writers off

A model found it by reading the code.

- **Showed:** after File > Save Copy, Save Version wrote over another program's unsaved work.
- **Cause:** `save_post` adopted the working file's stamp, although Blender had written another file.
- **Fix:** a save that changes neither the open file's name nor its stamp is a copy. The scene keeps its stamp, and its edits still prevent a reload.
- **Test:** `save_copy` in `tests/system/blender/scenarios.py`.
