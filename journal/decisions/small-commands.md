# The fixed cost of a small save and sync

**Problem.** The limits leave 50 ms for whatever does not grow with the size. On separate machines a round trip in the site took 3 to 7 ms, and a disk sync can take longer.
So the cost is the number of waits in series, not the CPU time: a release build used 11 ms for a sync of nothing, 17 for a small save and 19 for a sync of one edit, on a busy machine. A quarter
of that was page faults, a tenth the start of threads, and no function had 1%.

## Counted

One file of 100 bytes, two directories deep, with three nodes a site. `strace` counted the requests, and delayed each disk sync by 100 ms to count those that the command waits for.
The sites were 400 ms apart, so a sync beside the request is hidden. Wall times were not compared: the load average was above 100.

| command | requests | their steps in series | disk syncs in series |
|---|---|---|---|
| `save` | 4 to 3 | 1 | 1 to 0 |
| `save PATH` | 5 to 3 | 2 to 1 | 1 to 0 |
| `save` of a new file | 8 to 5 | 2 | 1 to 0 |
| `sync` of an edit | 3 to 2 | 3 to 2 | 4 to 3 |
| `sync --change` | 8 to 6 | 5 to 3 | 4 to 3 |

| change | its gain alone |
|---|---|
| The poll reports [losses](../bugs/workspace/lost-content-loses-last-copy.md). | one step of `save PATH` and of both syncs |
| The poll of a save has the heads of its sentinels, and another those above its new files. | a request and a connection for each |
| A pinned sync reads its inherited pattern files in one request, beside its difference. | one step |
| The pending save reaches the disk during the request. | the disk sync of a save |
| The intention of a sync that only replaces contents reaches the disk beside the download and its sync. | one disk sync. Beside the download alone, it gained nothing on a slow disk. |
| That sync flushes only the directories of its files. | a thread and a concurrent sync for each ancestor |

A power loss can now take the record of a save that the site stores. So the idempotency key is no longer random: it is the hash of the workspace's id, its last saved change, the message and the entries,
and the repeated command sends the same change.

## What stands in the way

- A sync still waits for the file, its directory and the state in turn. The last two could run together if the record of a write also had the previous state, for a rename that the power loss undoes. Not built.
  Without the last, an edit after a completed sync could conflict with its own parent after a power loss.
- The probe of a save could share one connection, but three requests in series would outlast the save on a busy node.
- The runtime starts eight workers, which a small command does not need. Tokio cannot add them later, and a sync does not know its size before the poll.

## A million files

The release build of dd95bd8f, on tmpfs, with 80 ms between sites and a load average of 60 to 130. One or two runs each. No later change touches the scan.

| | wall s | client CPU s |
|---|---|---|
| `sync` of nothing | 0.025, 0.023 | 0.01 |
| `save` of one named file, whose limit is 0.13 | 0.139, 0.142 | 0.02 |
| the first `save` after the bulk save; the next | 5.2; 8.0 | 5.8; 7.3 |
| `status` | 2.6 | 5.3 |
| to a tag; to a number | 1.8, 2.5; 0.9 | 5.1; 5.0 |
| from either to the heads | 0.02 to 0.05 | 0.02 |
| `tag create` | 3.2 | 5.9 |
| the first `sync` of a workspace that has only saved, which lists the tree | 16 | 3.3 |

Each row with 5 CPU s is one scan, of which `statx` and `getdents` are 54%. That is within twice the least for a scan, so only a watcher could remove it.
