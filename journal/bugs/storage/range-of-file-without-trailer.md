# A range of a large file of 0.3.0 could have another file's bytes

- **Found by** a model, while it fixed the same bug for new files.
- **Symptom.** Until the first scrub after the upgrade, a `Range` request got 206 with wrong bytes if a disk fault had replaced the stored file with another of the same length.
- **Cause.** Only the trailer binds a file to its record, and a file without one was trusted.
- **Fix.** The first read of a part of a content compares the whole file with its record's checksum, and adds the trailer. The holder reports that work as progress, so no call between nodes times out.
- **Cost.** One sequential read of each such file before its first `Range` is answered: 13 s for 2 GB at 150 MB/s. Whole downloads are checked by their hash, and do not wait.
- **Tests.** `a_range_of_a_file_without_a_trailer_is_read_after_one_check_of_the_file`, `file_with_another_valid_encoding_is_repaired` and `test_range_has_no_bytes_of_another_content_before_the_first_scrub`.

## The first range waited for that check

- **Found by** a model tester, as a regression of this fix.
- **Symptom.** The request could time out, and got 503 if the copy was damaged.
- **Cause.** The check reads the whole file, and the hash and diagnosis after a failed check reported no progress.
- **Fix.** Disks are faulty at one site at a time, so the holder sends a part once another site reports the same hash for it (`HashPart`). Only without that does it check the whole file, and then every read of the disk counts as progress.
- **Cost.** Until the first scrub, a WAN round trip and a remote read for each MiB of such a range, eight at a time.
- **Not fixed.** If no other site confirms the part, the range still waits. No window of an encoding names its content, and the record has only a checksum of the whole file, so nothing less identifies it.
- **Tests.** `only_a_partial_read_at_a_cut_off_site_waits_for_the_check_of_a_file_without_a_trailer`, `test_range_of_a_damaged_file_on_a_slow_disk_is_served`, and the expected failure `the_first_range_of_a_file_without_a_trailer_reads_only_a_part_of_it`.

## Chunks and computed encodings lacked the check

- **Found by** tester 19, with the same fault.
- **Symptom.** `/v1/chunks` and `/v1/delta` returned another file's bytes, and other nodes cached them. `get` failed each time, and started no repair.
- **Cause.** Both were treated as whole reads, although no node compares them with the content's hash.
- **Fix.** A chunk of the rebuilt content is confirmed like a range. Before a holder computes an encoding, it checks the files of the content and of the base.
- **Cost.** Until the first scrub, the first computed delta of such a file reads all of it.
- **Tests.** `rebuilt_chunk_has_no_bytes_of_another_encoding_without_a_trailer` and `computed_encoding_has_no_bytes_of_another_encoding_without_a_trailer`.
