# Refusing a save over a lock

Only workspaces checked locks, so Python, `put` and HTTP wrote over them.

**Where.** The record goes to another site before the local replicas see it, so a check in their vote would come too late. The origin
asks a local quorum while the content is being stored, which costs one more message at the site, or two from a node that is no
replica. A test with a virtual clock shows one WAN round trip for an accepted save, and none for a refused one.

**One replica can lag.** The first version asked only one replica, usually the node itself, and went to a quorum only after a hit. An
independent check paused a node, took a lock, and got 201 from that node when it resumed. So the longest log of a quorum always decides. For
a tiny save at its owner, the site's round trip can outlast the storing. A lease on the replica's log would hide that, and was not built.

**A newer grant.** Grants are request ids and have no order. But a replica's log is a prefix, so a grant whose outcome it lacks is
newer than every lock that it knows.

**Retries.** A 504 proves that an attempt passed the check, so clients force the next ones. A lost reply proves nothing. Forcing then would
write over a lock whenever a node hangs, and reporting an unknown outcome would fail the command. So a 423 is final after a lost reply. It is
wrong only if the lock was taken between the two attempts and the first then commits, which gives one more head.

The content of a refused save is already stored, like one that was staged and never committed: the change's id, which finds an earlier
attempt, needs its hash.
