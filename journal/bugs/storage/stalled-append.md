# A stalled append wrote into a later upload with its id

- **Found by** a model tester.
- **Symptom.** A save without the hash stored 100,000 bytes of an upload that had been deleted.
- **Cause.** A node that relays an append named the upload only by its id, and a deletion interrupts only appends at the upload's own node.
- **Fix.** Each upload has a random instance number, which every append, seal and deletion names. After a mismatch the request gets 404.
- **Cost.** Up to 11 bytes in each such message between nodes.
- **Test.** `test_stalled_append_does_not_reach_a_later_upload_with_its_id`.
