# A full node could not be relieved

- **Found by** a model tester, who filled small volumes through saves.
- **Symptom.** After `node add` or `node remove`, the full node dropped nothing, freed nothing and cast no membership vote. Saves to its depots got 504 for good.
- **Cause.** Small contents and records took the last byte. A drop, the follower's cursors and a vote each append to a log, and a compaction first copies up to 192 MiB.
- **Fix.** Contents leave 32 MiB and records 16 MiB. A nearly full store punches holes into garbage records, whose frames stay valid. A node that 0.3.0 left without a byte first releases contents that their owner has confirmed, under a damage mark. Keys move from a full data directory to an added disk. The compaction for a purge no longer fills the disk. Truncating a segment from its end was rejected, because one live record there blocks it.
- **Cost.** One `statvfs` for every 256 to 512 KiB of appends, and 32 MiB of each volume. The scenario `version_that_cannot_be_replicated_blocks_no_other` now sets a reserve below its capacity of 200 KB.
- **Tests.** `crates/store/tests/content/full_disk.rs`, the scenarios in `disks/full.rs`, and 3% of the random seeds. `full_site_is_relieved.py` fills real volumes, and `test_site_without_a_free_byte_is_relieved_after_the_upgrade` runs it with 0.3.0 and each remedy.
- **Reverted.** Without the two reserves and the holes, seeds 14, 135 and 253 of the first 300 never finish draining a full node. `plant_bugs.py` has these edits as `seeds-no-disk-reserve`. Without only the reserves, all 300 converge, because the holes relieve the node.
