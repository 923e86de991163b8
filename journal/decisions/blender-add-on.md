# The Blender add-on

## Problem

An artist needed a terminal, and without `edit` a small stale edit of a scene replaced a colleague's work in 7 of 18 trials. `save --loaded` is exact, but a wrong id is worse than none, because it acquits the file.
So the design question was how the add-on knows the version of the scene in memory.

| case | `status` at the load names | answer |
|---|---|---|
| the file is unmodified | the right version | use it |
| a command replaces the file during the load | a newer one | no id if the file's times are after the start of the load, or change before `status` returns |
| a stale scene was written with Ctrl+S after a sync, and is opened again | a newer one | a record in Blender's configuration directory, by the file's size and time |
| an autosave or the last session is recovered under the working file's name | perhaps a newer one | the scenes carry that size and time in a property, which is removed while the user saves |

Storing the id itself in the `.blend` was rejected: the id of a save is known only after the file is written, and a restored old version would claim its own parent.

I first took `bpy.data.is_dirty` in `load_post` for the sign of a recovery. It still has the value of the previous file there, so a reopened scene lost its id. The test caught that only because it compares parents: the save was a conflict anyway, from the oldest version.

## Other choices

- Commands run on one thread, and a timer resumes a generator with each result. A blocking call would freeze the window for a whole sync, or for 15 s without a cluster.
  Since the artist can work meanwhile, a job reloads only a scene without edits, and only the file that it was started for.
- An old version is downloaded beside the working file and deleted once it is loaded. From a temporary directory, its relative libraries would be missing.
- The tests run in a real window under Xvfb, since timers and the modified flag do not work without one.
