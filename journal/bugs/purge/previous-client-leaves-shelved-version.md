# A purge by the 0.3.1 client left shelved versions

- **Found by** a model tester, on a real cluster.
- **Symptom.** `purge PATH --yes` exited with 0, and any reader still got the shelved version.
- **Cause.** The client lists the versions, and that one knows no shelves.
- **Fix.** Only that command sends the claim `purge-PATH`, before it erases anything. The node refuses the claim while the path has a shelved content that is not purged. To refuse each request without the field `shelved` would also have refused `--version` of 0.4.0, which omits an empty list.
- **Cost.** That client cannot purge or preview such a file as a whole. Its `--version` still works.
- **Test.** `tests/upgrade/test_purges.py`.
