# When a disk fault has ended

**Problem.** The fault model allows disk faults at one site at a time, and a fault ends when the site reports
`pending_replication: 0`. The site reported that once it had the contents of the versions that it could see. The record
of an unacknowledged save can be out of sight: on one replica that is switched off, in a backup, or at a site that is
marked lost and joins again. Its content then kept one copy, the next fault destroyed that, and the record came back as a
head that could never be read. This was documented as a limit. But each of those faults is one that the model allows, and the
model asks for the set of contents to be reconciled, not the named part of it. So it was a bug.

## Options

| option | verdict |
|---|---|
| Wait for every catalog replica, not only the reachable ones | Closes the stopped replica, but not the backup or the lost site. |
| Discard a record whose content no node has | A node cannot tell "no node has it" from "its holder has not answered", and a mistake loses an acknowledged version. |
| Follow the other sites' content logs with a cursor | WAN traffic for every save, or else a cursor that is as old as the last audit. |
| Compare the stored contents by slot during the audit | Chosen. It costs nothing between audits. |

None of the rejected options was built.

## What else was needed

Writing out the argument (every record's content is at two sites, or its site still reports a fault) showed six more gaps.
The random seeds had found none of them.

| gap | fix | scenario |
|---|---|---|
| A start was announced to a quorum, but one replica is enough to store a delayed commit. | Every node must answer. | yes |
| A fallback holder gave a receipt and handed the content off; the owner was erased; the receipt stayed valid. | An audit after a handoff ends the holder's term. | yes |
| A holder gave up the repair of a damaged content that no version named yet; its receipt stayed valid. | That ends its term too. | yes |
| Marking a site lost or removing a dead node started no audit. | Both do, as does a change of owners. | yes |
| An old announcement that arrived late made its receipts valid again. | An announcement carries no value; it makes the receiver ask. | yes |
| A receipt of a node that had left the layout was accepted unchecked. | It is refused, and the round is repeated. | yes |

The term is separate from the store's incarnation, because replacing that would fail every insert in flight, also one
of 2 GB. A save whose term ends only has its receipt renewed.

**The price.** After a restart, `pending_replication` stays above 0 while any node of an active site is down. Before, only
the node's own site had to be complete. Readiness, saves and reads do not wait for it. The contents of failed saves now
reach every site at the next audit.

## Hole 9 on a full disk

Compaction synced one more record before it removed a segment, so that damage to the moved records could not pass for a
torn tail. It skipped that record if it did not fit. Keeping the segment instead would leave a full disk full for good.
The watermark is now the name of an empty file, which needs no data block. The test tries every amount of free space around
the size of the moved record; the old code loses the content unnoticed with 1,065 bytes free.

## Wrong guesses

- Two new scenarios passed with their fix reverted. In one, the quorum happened to include the minority replica; its
  replies are now delayed. In the other, waiting for every node's answer to the announcement already saved the content, so
  that scenario is checked with both changes reverted.
- A blocked message is lost after 5 s, so a scenario waited 6 s for it. But the sender had moved on to the next holder
  after 4 s, and that copy arrived.
