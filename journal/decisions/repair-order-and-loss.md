# The order of repair, and lost contents

**Problem.** A node fetched its contents in the order of the catalog, for days. If a node at another site failed meanwhile, the contents that both had owned
had one copy for that whole time. A content without any copy gave a retryable 503 forever, and no status named its path.

## Fewest copies first

| option | verdict |
|---|---|
| Ask the other sites for each content | Rejected on paper: 40 bytes over the WAN for each content and site, and it would reorder a chain. |
| List the slots at risk from the remaining site's inventory | Rejected on paper: an inventory has no parents, so deltas would return on poor bases. |
| Count the other sites whose owner of the key is down or rebuilding | Chosen. It is one table of 65,536 slots, and overestimates only if that owner lost one of several disks. |

Sorting the queue alone would do almost nothing, because it holds 100,000 of a node's millions of contents. So while it is full, the follower
reads ahead of its cursors, for the keys at risk only. In the test, 20 single copies that follow 17,000 other contents in the log are repaired within the first half.

## When a content is lost

Only if every node of every site that is not marked lost denies it, twice in a row and in one epoch. One round is not enough: a handoff can move
the content from a node that has not answered yet to one that has. A node does not answer while a disk is out of service or a restore runs, and does not deny a
damaged content that may still be repaired, also through its base. The verdict is not stored, so a save of the same bytes ends it.

Limits: one node that is down, or one failed disk, anywhere, keeps the answer at 503. A lost tag manifest has no path, and stays in `MISSING`.
More than 100,000 lost contents of one node would fill its queue and stop its other repairs; that was so before.

## `pending_replication` during continuous purges

An [independent check](../measurements/independent-check-of-format-3-final.md) once saw it above 0 for 60 s after a disk fault. The purges alone do that, without any fault:
it counts each purge until the node has searched its whole log and then waited 1 s for idle transfers. Nine nodes, samples of 15 s in which all showed 0:

| load | a purge every | all 0 | all 0 without the unerased purges |
|---|--:|--:|--:|
| none | 3 s | 61% | 96% |
| none | 1 s | 0% | 97% |
| six saving clients | never | 92% | 92% |
| six saving clients | 3 s | 57% | 93% |

That run had 36 purges and longer logs. Repair was not stuck. On a node of 50 TB the search takes days, in which no disk fault would count as ended.
So the count no longer includes erasures. `cluster status` names them, the metric `deltastore_unerased_contents` counts them, and the tests' waits for convergence now ask for both.
