# A file that held another valid encoding was served and never repaired

- **Found by** a model tester, who copied one large content file over another of the same length.
- **Symptom.** A `Range` returned the other file's bytes, and every whole read failed although two sites were intact.
- **Cause.** An encoding's checksums do not name its content. The node that noticed the wrong hash told no holder.
- **Fix.** Such a file now ends with the checksum that its record has, and every read compares them. The scrubber adds that trailer to older files. After a wrong hash, the serving node has every holder verify the content, and a repair evicts the cached parts of its key.
- **Cost.** 8 bytes for each file, and one short read each time that it is opened. The test that counts the reads of a cold chain allows that one more.
- **Tests.** `file_with_another_valid_encoding_is_repaired` and `a_scrub_adds_the_trailer_that_an_earlier_release_or_a_crash_left_out`.
