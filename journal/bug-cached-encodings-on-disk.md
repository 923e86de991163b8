# Computed encodings take more disk than `content_cache_bytes`

- **Found by** a model's review of the limits.
- **Symptom.** The temporary files of cached deltas can reach eight times that setting. They leave the disk's reserve.
- **Cause.** The cache counts an eighth of such a file.
- **Not fixed.** Each chunk of a download is a request of its own, so an encoding that leaves the cache is computed again for the next chunk. Counting files in full would cause that with an eighth as many concurrent downloads. A fix needs the holder to know when a download has ended, which it cannot while other nodes cache the chunks.
- **Test.** The expected failure `test_cached_encodings_are_within_content_cache_bytes`.
