# A removed node kept contents that no later purge erased

- **Found by** a model tester, by following the manual.
- **Symptom.** After `node remove`, the node's files held over half of the contents that were purged later. The manual said to erase only its keys.
- **Cause.** A drained node has dropped its contents from its index. Their records, its spare copies, its parity and its catalog stay on its disks, and purges reach only members.
- **Fix.** A drained node erases its spare copies and parity, and compacts its logs, before it reports that it is drained. A failure is only logged, because a failing disk is a reason to remove a node. So `node remove` still says to erase the disks, which also have the catalog.
- **Cost.** The removal waits until the node has read its remaining garbage once. Its parity ends that much before the removal.
- **Rejected, on paper.** A node that erases itself once it is out of the layout is stopped at that very moment, and after a mistaken `--dead` it may hold a last copy. So a node that is removed as dead keeps its bytes.
- **Test.** `test_removed_node_keeps_no_bytes_of_any_content`, `full_compaction_erases_dropped_contents_and_keeps_the_others`, `test_node_remove_says_to_erase_the_disks`.
