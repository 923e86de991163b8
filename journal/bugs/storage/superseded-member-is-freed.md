# A stripe's member was freed while the stripe needed it

- **Found by** two model testers, who read the code and then showed it on real nodes in three ways.
- **Symptom.** Old versions gave 410 after a loss within the fault model, although every node's lag called them covered.
- **Cause.** A recompression or a handoff supersedes an encoding that is still in a stripe. It was kept only as an open handle, which a restart, two minutes, or the 129th attachment ended.
  The stripe then decoded none of its other members. A power loss did the same to a member that was never synced, and the lag ignored a node that had left the site.
- **Fix.** The store [retains](../../decisions/retained-encodings.md) a superseded encoding durably, until every other node of the site has answered that no durable stripe has it. A source syncs what it describes to a parity node.
  Where a member must go all the same, the status shows it: the lag is the uptime after a release for space or a node's removal or a rebalance, and `has_parity_gap` is set after a purge.
- **Cost.** Log format 6. Superseded bytes stay for one or two more parity intervals, and for as long as a node of the site is down, unless the disk is nearly full.
  Each disk with such bytes sends one request a second to each node of its site. A parity batch may cause one sync at each source. A save or a read has no new step.
- **Test.** `parity::retention` in the simulation's scenarios, and `retention` in the store's tests. Every random seed now runs `check_coverage`, which decodes what the status calls covered from copies of the synced files.

Without the retention and the source's sync, which on synced files is the behaviour of 0.4.0, the check fails in 14 of the first 150 seeds. With them, 2,000 new seeds pass.

The new check failed on the first versions of the fix:

| seeds | cause | fix |
|---|---|---|
| 161, 268 | A site without parity recorded a covered time, and reported it once it had three nodes again. | It records none. |
| 28, 96, 226, 463, 486, 586 | A handed-off piece shared its stripe with a piece of the new owner, whose loss left two members unknown. | The decoder then reads the retained piece itself. |
| 141 | A full node released a member, and its message to the parity node was lost. | It repeats the message, and reports no coverage meanwhile. |
| 417 | A content was handed off to the node that had its stripe. | A slot's owner never gets its stripes. Where the owner changes, as in a drain or a rebalance, the lag becomes the uptime. |

Reading their traces also showed that a content which changed its node before it had a stripe escaped the lag of both parity nodes. The first now waits until the owner's copy is covered.
A restart or a new epoch in that moment needed [a further fix](handed-off-content-is-covered-early.md).
