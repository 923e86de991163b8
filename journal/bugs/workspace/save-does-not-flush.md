# A saved file could be incomplete after a power cut

- **Found by** a model, from reading the code.
- **Symptom.** The state recorded a version whose working file was only in the page cache. After a power cut, the next `save` would store the torn file as an edit.
- **Cause.** Most editors do not flush, and neither did `save`.
- **Fix.** `save` flushes its files and their directories before it records their versions. It ignores a failure, because a failing disk is a reason to save. Windows cannot flush a read-only file.
- **Cost.** One `fsync` for each saved file and each directory above it, 32 at a time, during the upload.
- **Test.** `test_save_flushes_its_files_and_their_directories` traces the calls.
