# A file that had left a merged subdirectory gave a false conflict

- **Found by** a model, in a test of the bases of subdirectories.
- **Symptom.** One side had moved the file out, and the other had edited it. The merge took them for two additions.
- **Cause.** The subdirectory's base lacks the file, and replaced the outer base that has it.
- **Fix.** Such a file gets its base from the outer directory, as one that has moved into the subdirectory does.
- **Test.** `test_an_edit_follows_a_move_out_of_a_merged_subdirectory`.
