# A delayed save sealed half of a later upload

**Found by** tester 13, with a paused node.

**Symptom.** A save with `upload=ID` and no hash waits in a paused node's socket. The client creates the upload again under that id, and has appended half when the node resumes. The half becomes the file's head. Likewise, a delayed creation gave an empty version, and a delayed append one of mixed bytes.

**Cause.** The save names only the id, and nothing compared the upload's length with its stated `size`. An append skipped its overlap without a comparison.

**Fix.** Without a hash, a save gets 400 while the upload differs from its stated size, or is empty without one, and leaves it open. An append compares its overlap.

**Still open.** Without `size` and hash, the delayed request equals, byte for byte, a timely save of a shorter file. The first upload may have been lost with its node, so no node knows that the id was used before. The only fix is to refuse all such saves, which the manual permits. The project's own clients always send the hash.

**Cost.** A program that misstates `size`, or saves an empty upload without it, must send the hash. An overlap is read back. `UploadStatus` has one more field.

**Test.** `test_delayed_save_does_not_seal_an_unfinished_upload` in `tests/acceptance/test_server_transfers.py`; the case without `size` is an expected failure. `test_delayed_creation_or_append_gives_no_other_content` is beside it.
