# A delayed save sealed half of a later upload

**Found by** tester 13, with a paused node.

**Symptom.** A save with `upload=ID` and no hash waits in a paused node's socket. The client creates the upload again under that id, and has appended half when the node resumes. The half becomes the file's head. Likewise, a delayed creation gave an empty version, and a delayed append one of mixed bytes.

**Cause.** The save names only the id, and nothing compared the upload's length with its stated `size`. An append skipped its overlap without a comparison.

**First fix.** Without a hash, a save got 400 while the upload differed from its stated size, or was empty without one. An append compares its overlap. That left the save without `size` and hash, which equals, byte for byte, a timely save of a shorter file.

**Fix.** A save or staging that names an upload needs the hash. The manual of 0.3.1 says "state the content's hash", but also describes the request without it, so this is an upgrade step; the project's clients send it. The size check, the ages of uploads and each node's log of lost uploads are deleted, about 150 lines.

**Cost.** A program must compute BLAKE3. A delayed save with the hash of an earlier upload can still seal a later one with that id, which then gets an error and no wrong version. `UploadStatus` lost two fields.

**Test.** `test_delayed_save_does_not_seal_an_unfinished_upload` and `test_delayed_creation_or_append_gives_no_other_content` in `tests/acceptance/test_server_transfers.py`.

**A wrong check.** `check_valid_saves` of the independent suite failed on the prescribed 400 for a wrong `size` without a hash. The check is unchanged: its client now states the hash, with any `size`, and records a save without it as one that must get 400.
