# A content disk that hangs

A job that blocked in a read or a write of one disk kept its queue permit, its thread, the store's append lock and, in repair, its
shard. The node marked the disk `failed`, but nothing could end those jobs. Eight of them stopped every save above 2 MiB on the healthy
disks. And the probe only synced a clean file, so a frozen file system stayed `online`.

| option | why not, or what it costs |
|---|---|
| Release the permit before each call, as was done for `fsync` | The thread, the lock and the shard stay, and the queue no longer bounds memory. |
| Let each awaiting task give up when the disk closes | Every caller must know its disk, and each new one can forget it. Threads stay blocked. |
| `io_uring` with cancellation | A request that has reached the device cannot be cancelled, and it is Linux only. |
| **Run each call on a helper thread, and abandon it** | One more copy and two context switches for each call. |

With the last, a closed disk makes every waiting call return an error, and the job unwinds through the store like after any I/O error.
So locks, permits, shards and buffers return without any caller knowing about it. Only the helper threads stay, with the lock of the
directory, so no successor opens the disk while an old write may still land. The simulation has no threads, and calls the disk directly.

Every call now has the timeout, whatever the probe sees. Every tenth probe also truncates the empty label, so a frozen file system is
found without a save.

`disk_timeout_s` is 60, and the other disks must work meanwhile. After one call has taken a second, the disk's jobs give up their
permits, new keys go elsewhere, and at most 32 jobs wait for it. Releasing only the blocked job's permit is not enough: the others wait
for the append lock that it holds.

Both reproductions pass: with all I/O of one disk blocked, 4 of 4 saves of 3 MiB succeed, and with `fsfreeze` 30 of 30.

Not solved: the throttle of repair can be held for `disk_timeout_s`.

## The data directory

The manual said nothing about it, and the guess that it is simply a hung node was half wrong. Three sites of three nodes ran on one machine, and an
`LD_PRELOAD` library blocked calls below one node's `data_directory`. Eight workspaces at that site ran `lock`, `save` and `sync` for 15 s.

| blocked calls | saves that did not end in 25 s | slowest save | the node in `cluster status` |
|---|---|---|---|
| writes, as on a frozen file system | 0 of 164 | 0.4 s | `unreachable` |
| syncs, as on a hung device | 2 of 136, which stopped two of the workspaces | | **`ready`, with nothing pending** |
| syncs, with the pause; three runs | 0 of 508 | 4.4 to 5.5 s | `unreachable` |

So the silent node was the harmless case: a blocked write stops the async threads, and everyone fails over. With only syncs blocked, the node answers
every probe, so no peer or client suspects it.

| option; only the last was built | against it |
|---|---|
| The helper threads of content disks | Two context switches for each catalog append, and a node without its catalog and indexes can do nothing anyway. |
| Exit | A process whose thread is blocked in the kernel does not end, and a short stall would cost a restart and an audit. |
| Answer with errors, and name the disk in the status | Any reply marks a peer as healthy, so calls in flight would still wait. It needs a new state in failure detection. |
| **Pause the async threads while a probe's sync is overdue** | Only the node's log names the cause. The node also stops the reads that it could serve, which matters at a site of one node. |

The probe overwrites and syncs one byte of an unnamed file each second. A saturated disk on which that takes 4 s pauses the node too, until the probe ends.
A disk that blocks only reads, or only one file, is not detected.
