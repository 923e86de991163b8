# Staging large changes

**Problem.** The rename of 100,000 files sent its records 2 to 6 times to each site, and other locks of its depot took up to 9 s or failed. Once one replica has stored a change, every vote of the
depot log and every release of a lock needs it. So each replica that still waited for its commit fetched its own copy over the WAN, and the depot's locks waited for that.

## Options

| option | verdict |
|---|---|
| Smaller changes | A rename would lose its atomicity sooner, and a client of the API may send the limit anyway. |
| Collect only the changes of the locked paths | It helps a release, but a vote on the change's number still needs the change, and later entries follow it. |
| Stage the records at every replica, then commit by id | Built. No replica needs the change before all have its records. |
| Stage them on disk | It needs recovery and garbage collection, and gains nothing: a replica that lost them fetches them again. |

The change's id is already the digest of its records, so the receiver checks it by decoding.

## What each step gained

A rename of 100,000 files in a workspace, with 80 ms and 200 Mbit/s, while other files are locked and released five times a second. These are single runs of unoptimized builds
on a machine with a load average of 80 to 130, so only the bytes and the CPU time are comparable.

| | WAN MB | sent / stored records | nodes' CPU s | failed locks | slowest lock and release |
|---|--:|--:|--:|--:|--:|
| before | 352 | 3.6 | 142 | 0 of 180 | 9.5 s |
| staged and compressed | 153 | 1.5 | 177 | 143 of 284 | 14.0 s |
| and the four changes below | 46 | 0.5 | 69 | 0 of 166 | 2.0 s |

**Staging alone made the locks worse**, in a run under the highest load. The likely cause is that all replicas then apply the change at the same moment, while their async threads block on the catalog's writer, so that they
answer no probe. That was inferred from the code, not traced. The four changes were measured only together:

1. A replica makes its lookups when it stages the change. For 100,000 entries of a rename, that took 496 ms of CPU time out of the lock, and left 583 ms, of which about a sixth more has moved since.
2. While a large change is written, short jobs go to blocking threads, and votes wait without a thread.
3. The lock of the partition's summaries is held only while the index's batch becomes visible.
4. The leader goes on with lock requests while it plans the number of a large change, which took 620 ms.

In a release build of `large-tree`, at two sites of one node and a load average of 150, such a rename took 15 s and sent 0.46 of its stored bytes. The slowest lock and release took 1.2 s, the slowest save 0.53 s, and the slowest read 0.53 s.
With three sites of three nodes and 10,000 files they took 0.30, 0.16 and 0.09 s.

A first save of 100,000 files sends 1.22 of its stored bytes instead of 1.84, in concurrent runs. Its CPU time did not change: 394 µs a file at each site, in requests for single contents.
With 12 nodes a site it sent 2.7 times its stored bytes, against 0.9 with 3; the cause was not traced.

**Left.** The append and the index's batch still block other writes of the node; sorting the batch is 40% of that, and could be prepared too.

**A bug that the simulation found:** the end of staging reported progress, which extended the save's deadline beyond 10 s. Half of the random seeds now stage every change of two entries or more.
