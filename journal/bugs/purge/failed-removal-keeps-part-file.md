# A temporary file whose removal had failed kept purged bytes

- **Found by** a model tester, who failed `fsync` and `unlink` for a second during a large save.
- **Symptom.** After a later purge was complete, the node kept eight copies of the content in `.part` files until its next start.
- **Cause.** The failed removal was only logged, and the erasure looks at no such file.
- **Fix.** The log remembers those names. Maintenance removes them, and an erasure does not end before that has succeeded.
- **Limit.** The names are in memory. A start removes all `.part` files, but a renamed file without a record only if it is above the watermark.
- **Test.** `erasure_includes_a_file_whose_removal_has_failed`.
