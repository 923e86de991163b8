# A restart forgot found damage

- **Found by** a model tester, with a flipped byte and a paused site.
- **Symptom.** A read found damage, the node restarted before the repair, and then reported `DAMAGED` 0 and `PENDING` 0. The next loss of a site lost the version, also with three sites.
- **Cause.** The set of damaged contents was only in memory, and the audit reads only the index.
- **Fix.** Each damaged content gets an empty mark file, which a full disk has room for. It is removed after the repair is durable. After a start, a marked content counts as damaged until it rebuilds. `DAMAGED` also no longer falls to 0 after 30 s without a reachable copy.
- **Cost.** One sync of the directory when damage is found. A damaged content that no version names keeps its node pending for 30 s after each start.
- **Tests.** `found_damage_is_durable_until_its_repair_is`, and the scenarios `damage_that_a_read_found_is_repaired_after_a_restart` and `damage_is_counted_for_as_long_as_no_other_copy_is_reachable`.
