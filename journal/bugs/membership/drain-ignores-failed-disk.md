# A node with a failed disk counted as drained

- **Found by** a model tester, by reading; a scenario then showed it.
- **Symptom.** `node remove` finished while a content disk was unmounted and the site had not fetched its contents. The manual then has the operator erase that node's disks, which may hold the last copies.
- **Cause.** `IsDrained` looked only at the disks in service.
- **Fix.** With a disk out of service, the node also waits for its audit, and until the other nodes of its site have nothing pending. If the disk returns, its contents are handed off.
- **Rejected.** Waiting for the disk in every case. A dead disk is a common reason to remove a node, and that must end without another command.
- **Cost.** Such a removal waits for the repair, and so for every node of the cluster to answer.
- **Test.** `draining_node_stays_until_its_failed_disk_has_returned_or_is_repaired`.
