# A damaged tombstone stayed only in the index

- **Found by** simulation seed 510029, with the checker `Purges`. It fails at commit 24a219d, and passes there with this fix alone. Later commits passed it only because the checker restarted such a node without its index; that exception is removed.
- **Symptom.** A store that was opened without its index had no tombstone for a purged content, although the node reported it erased.
- **Cause.** The scrub looked only for the contents in a damaged range, and compaction dropped the damaged record. The record of a purged attachment has none of its bytes and stays in the log, so a replay could even restore that record. No purged byte returned, and a real node wrote the tombstone again after the start or recovery that lost it.
- **Wrong guess.** That the damage was cut off as a torn tail. An erasure ends by storing a watermark, so it is not.
- **Fix.** The scrub collects the tombstones that it passes, and then appends those of the index that it missed. It seals a damaged active segment first, because it skips the rest of such a segment and would append them in every cycle.
- **Cost.** One scan of the index's tombstones for each cycle.
- **Test.** `damaged_tombstone_is_written_again_without_a_restart`, which gives that checker's violation without the fix, and `scrub_replaces_a_damaged_tombstone_once`.
