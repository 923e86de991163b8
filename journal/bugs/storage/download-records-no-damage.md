# A download did not record the damage that it met

- **Found by** a model tester, with a truncated content file.
- **Symptom.** Each `get` took the missing chunks from another site, and `DAMAGED` stayed 0.
- **Cause.** Chunks of stored encodings were read outside the function that diagnoses a failed chain.
- **Fix.** After a read error that means damage, the holder checks the chain and marks the damaged links.
- **Cost.** None without damage.
- **Test.** `download_of_a_truncated_file_starts_its_repair`.
