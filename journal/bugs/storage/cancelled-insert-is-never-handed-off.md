# The copy of a cancelled request stayed at a node that did not own it

- **Found by** one of five runs of `test_erased_node_and_lost_disk_are_rebuilt_without_the_wan`, in which parity decoded 10,504,339 of a lost disk's 12,602,036 bytes. It looked like a gap in parity.
- **How it was explained.** 27 further runs passed, but showed that 10,504,339 bytes are exactly five whole histories. The other 2,097,697 were thus one first version without its deltas. With owners that were paused at random during the saves, `inspect` showed just that: a third copy of a first version, at the coordinator.
- **Cause.** A call of a node to itself runs in the caller's future. When the coordinator was the fallback holder and its hedged request lost, the insert finished on its thread, but the acknowledgement, which schedules the handoff, never ran. The copy stayed until the next restart or epoch. Nothing was lost, and the node was right not to rebuild it.
- **Fix.** The handoff also reads the stores' journals of changed contents, which every insert passes.
- **Cost.** One ownership check for each changed content. The system test is unchanged.
- **Test.** `fallback_hands_off_the_copy_of_its_own_hedged_request_that_has_lost`.
