# Cached chunks of a replaced encoding failed reads forever

- **Found by** a model tester, with no fault: the holder recompressed an idle content.
- **Symptom.** At a node that had cached some chunks, `/v1/delta` gave 503 every time, and `/v1/read` made its client start again forever.
- **Cause.** The cache key of a later chunk did not name its representation, and a first chunk stayed cached after a reply had shown that no holder continues it.
- **Fix.** The key names the representation, a mismatch evicts the first chunk, and `/v1/delta` starts again by itself.
- **Cost.** None.
- **Test.** `cached_chunks_of_a_recompressed_content_fail_no_read`.
