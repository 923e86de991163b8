# A slow leader that is cut from its site duels with its successor

**Found** by the scenario `locks_from_every_node_continue_while_the_leader_is_cut_from_its_site`, once the [demotion of a slow leader](../../decisions/slow-replicas.md) met the announcements of slowness. A lock failed with `outcome_unknown`.

**Cause**, by reading. The other sites hear that the leader is slow, and send to its successor. Its own site hears nothing, names it as silent, and the successor forwards those commands to it. So both lead.

**Fix.** A receiver forwards a command only to a candidate that precedes it in its own order. That scenario passes with it.
