# `switch` forgets an edited unshelved file at a deleted path

- **Found by** a model tester. It is open.
- **Symptom.** After a `switch` and back, `save` omits an edited file that a pattern ignores, with status 0. The file stays on disk.
- **Cause.** The record of an unshelved file counts only while its base id is unchanged, and a deletion in either branch changes that id.
- **Test.** `branches/switch_forgets_unshelved_file_at_deleted_path` is expected to fail.
