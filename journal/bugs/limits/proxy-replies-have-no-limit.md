# A proxy's replies had no common memory limit

A model found it, from reading.

**Cause.** Each reply held a few chunks, and nothing counted them, so 16,384 slow clients could take about 100 GB.

**Fix.** A reply reserves its buffers as a node's download does. It does that only after its contents are cached, or a farm that waits behind a slow WAN would be refused.

**Cost.** One token has about 110 downloads of large files through `/v1/files` at a time, or 340 uncached chunks. Clients repeat the others.

**Test.** `test_unread_replies_of_one_token_take_a_bounded_share_of_the_memory`.
