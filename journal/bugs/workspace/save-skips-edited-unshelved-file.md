# `save` skips an edited unshelved file that a pattern ignores

- **Found by** a model tester, on a real cluster.
- **Symptom.** After an edit or `deltastore mv` of such a new file, `save` exits 0, and neither stores nor names it.
- **Cause.** `ADDED_FILES` exempts a path from the patterns only while it has the written content, and does not follow a move.
- **Fix.** The record follows `mv`, so the moved file is saved. An edited one is still left out, because [its content may be private](shelved-additions-are-untracked.md), but `save` and `shelve` name it and the remedy.
- **Test.** The scenario `branches/save_skips_edited_unshelved_file`.
