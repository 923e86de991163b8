# `undo` of a copy deleted the original

- **Found by** a model tester.
- **Symptom.** `draft`, a copy of `hero`, was moved over `hero`, and that move was undone. `undo` of the change that made the copy then deleted `hero`, with status 0. So it did after a `restore` of the old `hero`.
- **Cause.** The search for the file's present path followed the move. It took the version that restored the old `hero` for an edit of the moved file, because its source has the same path.
- **Fix.** `Ancestry` records which file each move replaced. A version that restores the replaced file ends the moved one at that path, and a copy in the same change continues it.
- **Cost.** Following a file through a restored version reads the logs of its earlier paths.
- **Tests.** `undo_of_a_copy_keeps_an_original_that_returned_to_its_path`, and the scenario `undo_of_copy_deletes_original`.
