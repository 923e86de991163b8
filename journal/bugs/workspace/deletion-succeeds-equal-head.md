# An unsaved deletion removed a file that was renamed to its path

The workspace model found this (seed 2023562). A user's file was missing, and a colleague renamed an equal file to that path. The next `sync` and `save` deleted both, without a conflict.

- **Cause.** `sync` made each equal head a parent without looking at the working file.
- **Fix.** It inspects the file first, and reports a missing one as unsaved. That costs one read of its metadata.
- **Test.** `an_unsaved_deletion_does_not_succeed_an_equal_file_that_was_renamed_to_its_path`.
