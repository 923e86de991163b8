# A node without a free byte could store no vote and no drop

- **Found by** a model tester, on volumes that release 0.3.0 had filled.
- **Symptom.** `node add` was not agreed while most sites were in that state, and a node with only small files handed nothing off.
- **Cause.** Votes and drops are appended to a log, and only large records can be released in place.
- **Fix.** A start with under 4 MiB free removes the parity of the indexes, a 32nd of their size. The scrubber adds it again once there is space.
- **Cost.** Until then, damage to an index needs a rebuild.
- **Not fixed.** A node whose logs are under 16 MiB, or whose indexes are still in memory, has no parity, and a small index has little. Everything else on its disk is data. Discarding contents before a new owner has them was rejected, since all full sites could discard the same one. So was a vote in memory, which a power cut at the voting sites would undo.
- **Tests.** `start_on_a_full_disk_releases_the_parity_until_there_is_space`, and the expected failures `sites_without_a_free_byte_agree_on_a_node` and `small_contents_are_dropped_from_a_disk_without_space`.
