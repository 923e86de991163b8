# The add-on discarded or misattributed a recovered scene

A model found both by reading the code, and showed them in a real Blender with the default settings.

- **Showed:** after File > Recover, a colleague's save made the add-on reload the working file over the scene. If the working file had been opened first, Save Version of the recovered scene replaced the colleague's version without a conflict.
- **Cause:** `bpy.data.is_dirty` is false after a recovery. The record of a file had the version of only its latest stamp.
- **Fix:** a loaded scene that carries a stamp counts as edited until the working file is written. The record keeps 200 earlier stamps. Save Version refuses a scene of an unknown version if the file has changed since.
  The id itself is not in the scene: it arrives after the load, and Blender writes recovery files from the last undo step.
- **Cost:** a record of up to 20 KB for each file. Records of 0.4.0 are read as they are.
- **Test:** `keep_recovered_scene` in `tests/system/blender/scenarios.py`.
