# A whole download waited for the check of a file of 0.3.0

- **Found by** a model tester, as a regression of the fix for ranges, on a throttled disk.
- **Symptom.** Python's `download_file` timed out before the first byte.
- **Cause.** Every rebuilt part first checked a file without a trailer whole.
- **Fix.** Only a read that cannot check the content's hash asks for that, and it uses no cached part of an unchecked read.
- **Cost.** Each part of such a read opens the files of its chain, and concurrent ones share no fetch.
- **Test.** `only_a_partial_read_at_a_cut_off_site_waits_for_the_check_of_a_file_without_a_trailer`.
