# Unverified chunks reached `/v1/delta` and other nodes' caches

- **Found by** a model tester, with a flipped byte and a paused holder.
- **Symptom.** `/v1/delta` returned 200 with a damaged byte after a failover. A node also served a damaged chunk from its cache after the holder was repaired.
- **Cause.** A holder checked an encoding only for chunk 0, but each chunk chooses its holder. Chunks that a client must verify were cached unverified.
- **Fix.** A holder verifies the windows of each chunk, unless it goes straight from the owner to a client that must verify it. An assembled encoding is verified again, because two holders may have different encodings of one length.
- **Cost.** A second read from the page cache and a CRC-32 for such chunks. A download from the owner is unchanged.
- **Tests.** `later_chunks_of_an_exported_encoding_are_verified` and `damaged_chunk_is_neither_cached_nor_served`.
