# Python failed saves that progressed

Model testers found this in 0.3.0. An upload of `bytes`, or a commit, that took longer than `timeout_s` failed on every attempt. One lost reply to the staging of a large file failed a change.

- **Cause.** The timeout of a socket limits a whole `sendall`. The commit had no time for its contents. A repeated staging appended to its sealed upload.
- **Fix.** Bodies are sent in slices, replies get the documented time, and a staging skips a complete upload or creates a lost one again.
- **Cost.** A silent node gets 4 s for each MiB of a save, instead of 1 s.
- **Tests.** `python/tests/test_timeouts.py`, `test_staging_of_a_large_file_is_repeated`.
