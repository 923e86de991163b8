# A restricted save put a file in place of a denied directory

- **Found by** a model tester.
- **Symptom.** `save` exited with 0, and the clones of other users had a conflict.
- **Cause.** The client looks for collisions in a listing, which omits denied files.
- **Fix.** The node refuses a new file above a denied path. It does not ask whether files are there, since the refusal would disclose that.
- **Cost.** One lookup in the rules for each saved file of a user whom rules affect, and a read of the heads for a file above a denied path.
- **Test.** `test_only_an_existing_file_can_be_saved_above_a_denied_path`.
