# A mount with a revoked token served a cached file

- **Found by** a model tester, on a real cluster.
- **Symptom.** An update changed only a large file's mode. After a revocation, its first read still succeeded.
- **Cause.** The refused lookup fell back to a download, which copied its equal base from the cache without a request.
- **Fix.** That download takes no equal base.
- **Cost.** None.
- **Test.** `test_revoked_token_reads_no_cached_file_whose_mode_an_update_changed`.
