# A save that is repeated after a replacement of the keys becomes a second version

- **Found by** a model tester.
- **Symptom.** A Save As, or an edit of a renamed file, got two heads.
- **Cause.** The id of such a change hashes a value that was derived from the current `cluster.secret`.
- **Fix.** The first such save stores that value in the system depot, and each node reads it once after its start.
- **Cost.** One more save in the life of a cluster. The first such save after a start needs replicas of the system depot. Backups hold the value, which signs nothing.
- **Test.** `test_repeated_edit_of_a_copy_is_the_same_version_after_the_secret_is_replaced`.
