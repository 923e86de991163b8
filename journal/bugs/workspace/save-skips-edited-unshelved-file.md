# `save` skips an edited unshelved file that a pattern ignores (open)

- **Found by** a model tester, on a real cluster.
- **Symptom.** After an edit or `deltastore mv` of such a new file, `save` exits 0, and neither stores nor names it.
- **Cause.** `ADDED_FILES` exempts a path from the patterns only while it has the written content, and does not follow a move.
- **Test.** The scenario `branches/save_skips_edited_unshelved_file`, an expected failure.
