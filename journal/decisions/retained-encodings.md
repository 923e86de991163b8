# Retaining superseded encodings

**Problem.** A stripe decodes one member from all the others. Open handles kept a superseded member for two minutes at most, and [that lost versions](../bugs/storage/superseded-member-is-freed.md).

| option | verdict |
|---|---|
| Take the piece out of its stripe first, and drop it then | Rejected on paper. The content would be uncovered until its new form is, and a dead parity node would stop handoffs and `node remove`. |
| Separate stripes for the keys that a node does not own | It does nothing for recompression, or for a key whose owner changes. |
| Copy the encoding to a store of its own | A drained node would write all of its bytes once more. |
| Skip the segments with such records in compactions | No format change, but a purge must compact them, and would free members that have nothing to do with it. |
| **Keep the record, and name it in the index** | Chosen. The row follows from the replacing record, so no write is added and no crash falls between the two. Compaction moves it as a record of a new kind. |

**Who releases it.** The source asks all other nodes of its site, since a stripe stays at its node after the assignment has changed. An acknowledgement in the parity nodes' polls would cost fewer messages,
but needs durable sequences at both ends. Two races had to be closed. A parity node's answer includes the pieces of its edits in progress, and an addition reads no retained encoding.

**Space.** Retained bytes cannot be freed inside a failing write, as spare copies are, since that needs the store's lock. So they are all released within a second once the disk has no room for more parity,
which is while an eighth of its available space is still free. The source reports its uptime as its lag until the parity nodes know that, and those then reset their own.

**The status after a purge.** Resetting the lag there was tried in 0.4.0's development: it stood at the uptime for as long as purges followed each other. So the gap has a field of its own.
