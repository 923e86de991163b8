# Backup and restore

**Problem.** Replication copies a wrong purge, or the damage of a bad release, to every site within a second. A backup must be
consistent under load, incremental and verified, and restore into another shape with the same ids, numbers and times.

## The directory

| option | result |
|---|---|
| copies of the nodes' data directories | no consistent point, and the same shape only |
| a pack format of its own | needs its own index, verification, crash safety and purge |
| **one `Catalog` and one `ContentStore`** | Chosen. An insert already rebuilds and checks the hash, a crash keeps a prefix, and `purge_contents` removes a key from it. |

The price is that every command needs to write in the directory. `backup.json` holds the catalog position and the log lengths of the
last complete run, so an interrupted run changes nothing that a restore uses.

## What is new since the last run

A replica's own log position ends with that replica's disk. The depot log's index is the same everywhere and forever, and its digest
shows at once if the directory belongs to another history. So a run reads each partition's entries from the backup's length on, and
then the unnumbered changes, so it also works while no majority can number. It asks the other sites for what they have beyond the
local log, which covers saves that were acknowledged elsewhere. The system depot is read first, so a tag never names a missing version.

## Restoring numbers

| option | result |
|---|---|
| save again, and force the order with predecessors | The same numbers, but other times where a close or a clock limit had applied, so other digests and other answers to `at=`. |
| let the leader propose the changes with their entries | If it dies between the two, another leader numbers them differently. |
| write each data directory offline | Safe, but one command for each machine, and the backup mounted on all. |
| **apply the chosen entries directly, while every node has a stored mark and casts no vote** | Chosen. Anti-entropy may copy anything meanwhile, since all hold prefixes of one log. |

A leader that was prepared on the empty log would go on from length 0 after the restore. So the last step ends all leaders, as a
restart does, before any node removes its mark. The mark also stores the progress, from which a killed restore continues.

Contents are sent by storage key, in insertion order, not by version. The first plan followed the versions, which would have sent
every file of a branch a second time.

## Purges

Applying purges at each run would make the backup useless against a wrong one. So it copies the record and keeps the bytes until
`backup purge`. `--undo-purge` leaves the record and its number out. That changes only the system depot's numbers and the digests of
its partition's entries; the digests that workspaces keep are those of their own depots.

## What happened after the backup

A backup cannot know a later purge or revocation, and the cluster that knew it is gone.

| | option | result |
|---|---|---|
| tokens | revoke each user in the backup's list | misses later users, and tokens without a record |
| | **one record that revokes all earlier tokens but the restoring one** | Chosen, and announced before any node serves. It names a digest of the secret, or it would revoke the admin token of a standby cluster in a later restore. `--keep-tokens` omits it. |
| purges | none in principle | The contents look like any others. `purge` now asks for a `backup create`, and `restore` says from when to repeat them. The purges that an interrupted run has copied do count. |

The contents of an interrupted run are no longer restored: nothing named them.

A run that met a newly purged content used to start again, copy newer saves, and meet their purges in turn; under one purge a second it gave up after 8 attempts. It now copies only the record of that
purge, which has no parent and no content, so one pass always suffices. A request names its base by hash, so a Save As travels as a delta: one of 1 MiB takes under 0.1 MiB.

## Real files

13 real files with 8 versions each (3.9 GB, a fresh seed), without recompression. CPU time is the command's, in a debug build with
optimizations, on a loaded machine.

| step | result | CPU time |
|---|---|---|
| first backup, of 7 versions | 337,906,857 bytes, exactly a site's | 21.6 s |
| increment of one version each | 7,032,690 bytes | 5.3 s |
| a run with nothing new | | 0.07 s |
| `backup verify` | 104 versions | 27.3 s |
| restore from 2 × 1 nodes into 2 × 2 | 344,939,547 bytes at a site, exactly the backup's; 359 MB crossed the WAN | 0.8 s |

## Many small files

A run with nothing new took 4.7 s for 200,000 files, but not because of them: each of the 256 partitions costs three round trips of 80 ms, and 16 ran at a time. With 128 it takes 1.1 s (one run, 20,000 files).
What is left are five such steps in series: the check of the history, the system depot, two waves of the others, and the last access edits. The changes are still fetched 16 at a time, which bounds the memory.

A first backup of 20,000 files took 4.9 s on a busy machine. Each content is one request, 16 at a time for a backup and 32 for a restore; neither is batched.
