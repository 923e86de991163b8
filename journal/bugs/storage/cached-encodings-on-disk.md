# Computed encodings took more disk than `content_cache_bytes`

- **Found by** a model's review of the limits.
- **Symptom.** The temporary files of cached deltas could reach eight times that setting.
- **Cause.** The cache counted an eighth of such a file, and at most 256 MiB. Each chunk of a download is a request of its own, so an encoding that left the cache was computed again for the next chunk.
- **Fix.** The cache counts the whole file. The holder also keeps an encoding while it is being downloaded. It cannot know when each reader ends, so it counts the chunks that it sends to all of them, and releases the encoding after as many as it has, or after 60 to 75 s without a read. So an encoding is computed at most once for each copy that is sent.
- **Cost.** A large delta displaces more of the cache. One that does not fit is computed again for a later download. Downloads in progress take disk outside the setting, but leave the reserve.
- **Tests.** `test_cached_encodings_are_within_content_cache_bytes`, `encoding_above_the_cache_capacity_is_kept_only_during_its_download` and `download_expires_only_without_reads`.

So abandoned downloads are bounded by those 75 s and by the reserve, and make a node count as full for at most that long. Evicting the least recently read beyond half of the free space was tried and undone: a model tester showed that 16 live downloads then evicted each other, and wrote three times the bytes. A holder cannot tell a slow reader from one that has gone. Tester 25 showed that a large save got 507 meanwhile.

These files are now derived data of the data volume: they count as free, and a write that lacks space evicts the least recently read. An export adds them to its reserve, so downloads never evict each other, and those that spill to a content disk leave at least their own size free there. An evicted download is computed again. The test is `abandoned_downloads_refuse_saves`.

Tester 22 also found that finished downloads filled a disk with 400 MiB free for good, so that saves got 507: the cache never gave up its files. It now keeps none while less than `content_cache_bytes` is free, so such a node computes a large delta again for each download. The test is `encoding_is_cached_in_a_file_only_while_the_disk_has_room_for_the_cache`.
