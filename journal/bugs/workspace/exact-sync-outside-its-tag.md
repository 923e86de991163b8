# `sync --exact` discarded edits outside its tag

- **Found by** a model tester of 0.3.0.
- **Symptom.** With a tag of `art/`, an edit and a new file in `code/` were discarded, while the output said that they were left alone.
- **Cause.** `discard_changes` got the whole selection.
- **Fix.** It gets the part that the tag covers. A partial tag covers its included directories.
- **Cost.** None.
- **Test.** `an_exact_sync_changes_nothing_outside_its_tag`.
