# A save was numbered before an early synced change

- **Found by** a model, from reading the code.
- **Symptom.** After a workspace had synced over 64 changes without a number, the tree of its next save could lack the earliest.
- **Cause.** A save names at most 64 predecessors, so the state kept only the latest 64, even if those got their numbers before the save.
- **Fix.** The state keeps all. With over 64, `save` polls for up to 5 seconds until at most 64 lack a number.
- **Open.** After that time it warns and names the latest 64. Refusing would stop saves during an outage. A higher limit only moves the boundary, and the limit bounds the leader's search for absent predecessors.
- **Cost.** One round trip, or up to 5 seconds, in such a save.
- **Tests.** `a_save_is_numbered_after_more_than_64_unnumbered_changes`, and its variant `_without_the_log`, which is expected to fail.
