# A pending erasure blocked the handoff that would free its space

- **Found by** a model tester.
- **Symptom.** A node lacked the space to store the dependant of a purged content as a snapshot. `node remove` and the erasure never ended.
- **Cause.** The node offered the purged content to the new owner, whose tombstone refused it, so the key was never dropped.
- **Fix.** The owner skips the contents for which it has a tombstone. The drop then needs no space.
- **Cost.** One index lookup for each content of a handoff.
- **Test.** `node_without_the_space_to_erase_a_purged_base_is_replaced`.

The move of a key from a full data directory to an added disk had the same mistake, and now skips those contents too (`added_disk_takes_a_key_without_the_space_to_erase_its_purged_base`).
