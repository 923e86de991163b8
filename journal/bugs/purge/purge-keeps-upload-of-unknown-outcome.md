# A purge left the upload of a save that got 504

**Found by** tester 13, with two paused sites.

**Symptom.** After the purge had ended, the user could save the version's resumable upload to another path, and read the bytes.

**Cause.** A purge ended only the uploads whose save had returned a hash.

**Fix.** After an unknown outcome, the upload keeps the stated hash, or else that of its bytes, and a purge of that content ends it. A delta without a stated hash is not recognized, and ends after an hour without use.

**Cost.** Such an upload without a hash is read once more. `UploadOperation` has one more variant.

**Test.** The scenario `purge_keeps_upload_of_unknown_outcome`.
