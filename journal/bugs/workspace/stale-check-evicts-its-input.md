# The check for stale edits evicted a version that it was about to read

- **Found by** the standard load, in 5 of 5 runs with a cache of 512 MiB.
- **Symptom.** A `save` of several large files exited with 1, and said that the working file does not exist.
- **Cause.** The check found some versions in the content cache, and then downloaded the others, which evicted the first. Every I/O error of the comparison names the working file.
- **Fix.** A cached file that is gone counts as damaged, also after a failed comparison, and the check is repeated with a download of it. Earlier downloads are kept.
- **Cost.** None unless the cache is smaller than the compared versions.
- **Test.** `the_check_for_stale_edits_outlasts_the_evictions_that_its_downloads_cause`
