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
write over a lock whenever a node hangs. At first a 423 was final after a lost reply. That is wrong if the lock was taken between
the two attempts, or if a paused node handles the first after the release; the independent check saw the latter.

| option | why not |
|---|---|
| The node looks for the record at every site before it refuses | It cannot find an attempt that still waits in a paused node. |
| The node accepts a retry if the lock is younger than the first attempt | The same, and it needs clocks. |
| The node stores the refusal, so that the first attempt cannot commit | It must reach every site, and so fails when it is needed. |

So the client reports an unknown outcome, with the lock as its cause, and the repetition is not forced. Hedges would make that common, so
attempts that are still running get 2 s to be refused too, or to succeed. That holds for every permanent error of a save.

The content of a refused save is already stored, like one that was staged and never committed: the change's id, which finds an earlier
attempt, needs its hash.

# Releasing a lock with its save

**Problem.** `save` released its locks with a request of its own, after the acknowledgement: one WAN round trip to the leader and one round. At 80 ms
a tiny locked save took 290 to 320 ms against a limit of 130, and a fifth of a studio's saves are locked. So no size class could be inside its limit at p99.

| option | why not |
|---|---|
| The node releases in the background | A colleague who is told "it is saved" is refused for 160 ms, and a node that dies then leaves the lock held, with no warning. |
| Send the release beside the save | It still takes two round trips, and may end the lock of a save that fails. |
| A flag that ends whatever locks the author has | A number that comes late would end a lock that was taken again (failure case 29). |

**Chosen.** The change names its grants, outside its id, as it does its predecessors. It is durable at two sites with the change, and whoever
leads appends an ordinary release after the change's number. Two rules make the release visible when `save` returns. A replica hides the locks that a
stored, unnumbered change releases. A leader that is asked for a locked file first collects the unnumbered changes of a majority, so a real refusal
now takes three round trips, not two. With four or more sites a majority can miss both copies of a change that is a few milliseconds old; the request is then refused, and a repetition succeeds.

The workspace forgets a lock only if the listing that runs beside the save showed it as held by the change's author. A broken lock, another user's,
a repeated save and a 257th lock all take the old request, which reports what happened.
