# Refusing a save over a lock

Only workspaces checked locks, so Python, `put` and HTTP wrote over them.

**Where.** The record goes to another site before the local replicas see it, so a check in their vote would come too late. The origin
asks one local replica while the content is being stored: a function call on a replica, and otherwise one message beside the longer
`StoreContent`. A test with a virtual clock shows one WAN round trip for an accepted save, and none for a refused one.

**One replica can lag.** A false refusal is worse than a slow one, so a hit is confirmed by a quorum, whose longest log decides. For the other
direction, the reply to a lock request waits up to 200 ms for the site's last healthy replica.

**A newer grant.** Grants are request ids and have no order. But a replica's log is a prefix, so a grant whose outcome it lacks is
newer than every lock that it knows.

**Retries.** A 504 proves that an attempt passed the check, so clients force the next ones. A lost reply proves nothing. Forcing then would
write over a lock whenever a node hangs, and reporting an unknown outcome would fail the command. So a 423 is final after a lost reply. It is
wrong only if the lock was taken between the two attempts and the first then commits, which gives one more head.

The content of a refused save is already stored, like one that was staged and never committed: the change's id, which finds an earlier
attempt, needs its hash.
