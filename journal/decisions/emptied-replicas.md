# When an emptied replica counts

**Problem.** During one site's disk fault, each other site with parity may lose one node. A catch-up accepted any majority of each
other site, so an emptied replica and a lagging one passed for a site whose third replica had the only record.

## Options

| option | result |
|---|---|
| A ready majority, or else all three replicas | A restart of all nodes beside one dead node never recovers. |
| Never count an emptied replica | A new cluster and an erased site never start. |
| One flag: count emptied replicas only if they are the site's majority | With one node absent, the first replica to catch up leaves the second as a lone emptied one, for good. |
| Three stages, of which the second ends with the audit | Built. An audit needs every node of the cluster, so the second stage lasted, and a replica in it made its site look like the faulty one. 5 of 600 seeds lost records. |
| Each replica stores the ids of the emptied directories that its catch-up saw | Exact, on paper. It needs a set for each partition, and an order between two rounds of requests. |
| **Three stages, of which the second ends once a local majority has caught up** | Chosen. |

The stage is a value in the catalog, and its absence means *emptied*. A marker file for the opposite was rejected: a catalog without
records has no file, so every restart of an idle node would have looked like an erasure. It also needs no migration. After an upgrade all
replicas start as emptied, like those of a new cluster.

## The rule

A record is on a majority at two sites, and at least one of them has lost at most one node. That may be the replica's own site. So a catch-up
needs, at every site, a majority of replicas that are not emptied. A site with two lost replicas is the faulty one, and any majority of it will do.
If all other sites have ready majorities, none of them has lost anything, and the own site is not needed. That keeps a replica from waiting for a dead neighbor.

The same test applies to the audit, the merges of membership changes, the votes of unready nodes in `mark-lost`, and the union of revocations and purges.

## Limits

- A rollback looks like a restart. The fault model allows it at one site only.
- A node that has never started, or has not finished its first catch-up, is a lost node of its site.
- An emptied replica beside a dead one, while another site has restarted as a whole, cannot be told from the case above. All wait until the dead node starts, also with an empty disk.
