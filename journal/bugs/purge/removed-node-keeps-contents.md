# A removed node kept contents that no later purge erased

- **Found by** a model tester, by following the manual.
- **Symptom.** After `node remove`, the node's files held over half of the contents that were purged later. The manual said to erase only its keys.
- **Cause.** A drained node has dropped its contents from its index. Their records, its spare copies, its parity and its catalog stay on its disks, and purges reach only members.
- **Fix.** `node remove` and the manual say to erase its disks. The bytes still stay until the operator does that.
- **Rejected, on paper.** A node that erases itself once it is out of the layout is stopped at that very moment, and after a mistaken `--dead` it may hold a last copy. Erasing before the removal ends would not cover a dead node either.
- **Test.** `test_node_remove_says_to_erase_the_disks`.
