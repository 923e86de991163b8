# One bad node, disk or clock

**Problem.** The simulation checked that answers are right and arrive in time, but an error counted as an answer. So one node could
make its site useless without a violation. The `Availability` checker now saves a staged change through each healthy node and reads it
back in every way, without retries. It failed at its first seed for a full disk and for a cut node.

## A full disk

A replica with a full disk is ready, answers its own node first and stays behind. Every listing chose it and failed to repair it.
Marking it unready was rejected, because with a second replica down it can still be part of a read quorum. A listing now repeats its
choice without the replica whose repair failed.

Real processes, one on a full tmpfs, showed a second instance. The client sends a large upload to the content's owner, which could
not spool it, and 507 was final. Both clients now try another node.

## A node that is cut from its site

It staged contents and gave receipts that no other node could confirm, and every retry chose it again. The same held for deliveries
from another site, so with two sites it stopped that site's changes of several files too.

The client could have avoided that node when it staged again, but that leaves the deliveries. So a holder gives no receipt without
contact with a quorum of the change's replicas. It uses the cached generations, and costs a round trip only if they are 2 s old.
Wrong guess: that this was enough. The node retried each refusal for a second, and the checker took 10.5 s. Staging now fails at once.

On separate machines, with sites of three nodes and one, `save` of 20 small files took 84 to 184 ms before the cut. The first one
after it took 3.1 s, and the next three 80 to 344 ms. A request other than staging still waits a second at the cut node.

## Clocks that go back

Reconciliation fetches changes in order of their stamps. A change that came before its parent fetched its ancestors alone, in up to
four round trips, and each file did so in turn.

- Stamps that never precede those of the parents would not help stored data, and one clock in 2099 would move all later versions there.
- Chosen: such changes wait in memory, up to 4 MiB, and are applied when their parents arrive. The ancestors of those that remain are
  fetched together. Commits and read repair use the same code, which replaced a topological sort.

In the simulation, a site with 900 versions of 100 files was ready after 20.9 s, against 0.4 s with a steady clock. The test now requires
less than twice the steady time. The case of 110,000 versions was not measured again.

## Recovery of the content index

Lookups waited for the recovery's lock on async threads. They now fail, as the catalog's do, and the request goes to another holder.
That alone would make every content seem missing, so the follower and the fetches pause during a recovery.

## The scrub cycle

It had four ways to start over: an error dropped the cursor; the catalog's cursor was not stored; any damage stored an empty cursor;
and the first step came 600 s after a start. The node now syncs, every 5 s, the last position at which no damage awaited repair, and
continues 10 s after a start. An item that fails four times in series without being damaged is skipped and logged.

## Many heads

Each version stored the whole list of its file's heads, and each save read every head's record on three replicas.

| | before | after |
|---|---|---|
| catalog bytes for 4,000 heads, against 1,000 | 13.7 times (17.1 MB) | under 5 times |
| CPU s of six nodes for each 1,000 saves, up to 5,000 heads | 7.5, 19.7, 31.8, 45.0, 58.2 | 4.5, 5.6, 7.4, 8.7, 9.9 |

The second row is from a busy machine, with a release build before and a development build after.

- One index key for each head makes a save constant, but a listing as of an earlier position would scan every head that ever existed.
- Chosen: a state names only its version's parents, and after an eighth as many states as there are heads, one lists them again. The
  encoding uses values that the first format never wrote, so old indexes need no migration.

A save is still linear in the heads, because its reply lists them. Their ids come from a cache. One reply between nodes holds 64 MiB,
which bounds the heads of a file that can be read: about 300,000 with short messages, by estimate.
