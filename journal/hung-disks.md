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

Not solved: a hung data directory, which is a hung node. The throttle of repair can be held for `disk_timeout_s`.
