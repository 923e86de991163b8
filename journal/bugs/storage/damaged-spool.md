# Damage to an upload's temporary file became the saved content

- **Found by** a model tester, who flipped a byte of that file.
- **Symptom.** A raw upload without a hash got 201, and every site stored the wrong byte.
- **Cause.** The hash was computed from what was read back, and nothing protected the file.
- **Fix.** Every temporary file has a checksum in memory for each 16 KiB. A mismatch refuses the save with `hash_mismatch`, on which clients send the bytes again.
- **Cost.** An XXH3 of each write and read of a body above 4 MiB, and 256 KB of memory for each GB.
- **Tests.** `damage_to_the_temporary_file_of_a_raw_input_is_not_stored`.
