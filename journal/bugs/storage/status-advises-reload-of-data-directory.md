# The status advised a reload for a failing `fsync` in the data directory

- **Found by** a model's review of [that state](failing-fsync-stops-reads.md).
- **Symptom.** `cluster status` said "repair or replace it, and reload the node". A reload does nothing for the data directory, and a node exits if that is replaced while it runs.
- **Cause.** The sentence dates from when only a content directory could be `failed`.
- **Fix.** For the data directory it says that the node resumes by itself, and must be stopped for a replacement.
- **Test.** `only_a_failed_content_directory_needs_a_reload`.
