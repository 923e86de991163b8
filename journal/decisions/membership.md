# Membership: intermediate epochs instead of a committed epoch

**Problem.** An epoch must be stored on a majority of every partition before anything relies on it. But
nodes learn epochs from any message, so "stored everywhere, then used" needs a state in which a node knows an
epoch and must not use it, on every code path.

**Chosen.** A node uses an epoch as soon as it learns it, and consecutive epochs are made compatible. A replica
moves through an epoch whose quorum is a majority of both the old and the new set; a site joins and leaves
through states in which it is in covering sets but acknowledges nothing. Only the step *out of* such an epoch
waits for the fence. One function, `Site::has_quorum`, then serves commits, reads, covering sets and votes. A
local covering set became "a quorum of ready replicas without this one", which is both other replicas in a
stable layout and impossible in a one-node site, with no special case for either.

**Paxos, not a Raft library.** A Raft library assumes that a voter's disk never rolls back, which is the fault
that this product must survive. The acceptors here are the replicas of partition 0, and their state is merged in
catch-up and voted with generations, like a record.

**Holes found on paper, before any code.**

- A rolled-back replica that catches up from the old set alone can miss a record that the final epoch
  acknowledged on the joiner. So the covering set in a joint epoch is a quorum of both sets.
- A joining site must be in covering sets *before* it acknowledges, or a replica that has forgotten it catches
  up without it.
- When the only other site is joining, it is empty and covers nothing. Then the replica's own site contributes.

**Holes found later** by the simulation are in `simulation.md`. The fault harness found one more: at a site of two
nodes, `node remove --dead` was accepted and never finished, because the fence needs the dead replica. Copying
from the other sites instead would have needed a second fencing rule, so the command is now refused and names the
way out.

**A move that began with nodes down.** With site c and node a1 stopped, `node add a4` made 23 of 40 depots refuse saves. The joint
quorum needed a4, whose covering set needed a1 or site c; a returning a1 then needed a4.

| option | result |
|---|---|
| abort a stalled move | takes an epoch, which may need the very quorum that is missing |
| a learner epoch before the joint one | one more state on every path, and a restart of the joiner stalls again |
| **begin only if the next sets answer and the epoch can be fenced** | ends the reported case; costs nothing, since a move ends only with every active site |
| **catch up from the old set alone, once a majority of sites has accepted no next epoch** | ends the case in which they fail during the move; saves of those depots wait for the joiner's copy |

The second answers the first hole above: a record without an old majority needs the final epoch, and the poll shows that there is none.
With it reverted, its scenario stalls. No scenario shows that the poll is necessary; that rests on this argument.
