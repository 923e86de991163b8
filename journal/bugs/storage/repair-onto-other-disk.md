# A repair onto another disk left descendants unreadable

- **Found by** a model tester, with a flipped byte on the full one of two content disks.
- **Symptom.** With `DAMAGED` 0 and `PENDING` 0, four of six versions had no intact copy at the site.
- **Cause.** The repaired snapshot went to the other disk, so the chain on the first stayed broken. A lookup checked only a content and its direct base, so only the child was fetched.
- **Fix.** A content counts as absent while any link of its chain is damaged or lost. When a base is intact only on another disk, its dependants are queued.
- **Cost.** Up to 16 more index lookups for a key with damage, or in a store that has lost records.
- **Tests.** `every_descendant_of_a_damaged_link_counts_as_absent`, and the scenario `repair_onto_another_disk_includes_every_descendant`.
