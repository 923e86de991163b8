# After a purge, `save` refused equal bytes at a new path

- **Found by** a model tester, who purged one nightly build and saved the next.
- **Symptom.** `save` failed with `purged`, and `put` of the same file to the same path succeeded.
- **Cause.** `save` chose the purged file as the storage base of an equal new one, and kept that base on purpose, to stop a copy of a leaked file. But equal bytes are only a guess at a copy, and the manual calls such an upload another content.
- **Fix.** A purged base is dropped like any other refused one.
- **Cost.** A user who copies a purged working file and saves it stores those bytes again, as with `put`. The next preview lists that copy.
- **Test.** `a_purge_covers_equal_files_and_spares_those_built_on_it`.
