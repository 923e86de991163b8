# An edit aborted its holders at the other sites

- **Found by** tester 19, with `inline_bytes_max` of 1 MiB.
- **Symptom.** A version of 1 to 2 MiB of a large file made each receiver of its push panic.
- **Cause.** A receiver rebuilds the windows that have arrived. A read of over half of a short content prefetches all of its windows, and indexed one that had not.
- **Fix.** Reading such a window is an error, which the prefetch ignores.
- **Cost.** None.
- **Test.** `short_edit_of_a_large_head_is_verified_while_it_arrives`.
