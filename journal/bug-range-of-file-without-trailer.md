# A range of a large file of 0.3.0 could have another file's bytes

- **Found by** a model, while it fixed the same bug for new files.
- **Symptom.** Until the first scrub after the upgrade, a `Range` request got 206 with wrong bytes if a disk fault had replaced the stored file with another of the same length.
- **Cause.** Only the trailer binds a file to its record, and a file without one was trusted.
- **Fix.** The first read of a part of a content compares the whole file with its record's checksum, and adds the trailer. The holder reports that work as progress, so no call between nodes times out.
- **Cost.** One sequential read of each such file before its first `Range` is answered: 13 s for 2 GB at 150 MB/s. Whole downloads are checked by their hash, and do not wait.
- **Tests.** `a_range_of_a_file_without_a_trailer_is_read_after_one_check_of_the_file`, `file_with_another_valid_encoding_is_repaired` and `test_range_has_no_bytes_of_another_content_before_the_first_scrub`.
