# Erased sites, forgotten epochs and diverged logs

**Problem.** An independent check of 49ab8a7 split the cluster in two ways, both within the fault model, and 100,000 seeds had
missed both. A third way exceeded the model, but `cluster status` had advised it.

## A site voted on its own loss

`mark-lost` accepts votes of unready acceptors, because the survivors may be waiting for the lost site. That included the
erased site's own empty acceptors, which then helped to choose an epoch a second time.

| option | result |
|---|---|
| require ready voters | `mark-lost` fails exactly when it is needed |
| drop the site from the voters and the threshold | of four sites split in two, each half marks a site of the other lost |
| **drop its vote, keep the threshold** | chosen; a running site can no longer help to mark itself lost while a third is down |

## An erased node returned to its first layout

In that layout a site that had been marked lost by force was a covering set, and the two formed a second cluster. No
rule between nodes can prevent this: every disk that they can read shows a valid past. So the epoch must outlive the disk.

| option | result |
|---|---|
| a copy on the content disks | they are erased in the same fault |
| a second file with its own setting | the same need for a writable directory, and one more thing to install |
| **rewrite `layout.json`** | chosen; the unit needs `ReadWritePaths=` |

A vote waits for the write, so the fence proves that a quorum of every partition has the file. Saves do not wait, so
a read-only directory blocks membership changes only. The node writes at every start, to report that before an emergency.
A machine that is replaced needs the operator: `cluster refresh`. It cannot ask a majority of sites, since of two sites one is
being installed. It accepts a quorum of the answering node's own active site, which has seen every fenced epoch.

## A diverged log

Logs were compared only when the peer's was longer, and a mismatch was a log line. Now every transfer checks that one log is a
prefix of the other. The difficulty is who gives way.

| option | result |
|---|---|
| the minority of sites | on paper: an empty log agrees with both sides, so an erased site can make the wrong one a majority |
| discard the log and copy the cluster's | the store has no truncation, and numbers would change without anyone being told |
| **the replica that contradicts a ready one** | chosen; of two unready ones both wait, and the status says so |

The diverged replica still serves as a source of changes, since it may hold the only copy of acknowledged versions. The mark
is not stored: a start finds the conflict again. `mark-lost` asks in the CLI and not in the node, which cannot tell
a restart from a rollback either.

## The simulated operator

It held a lock, acted only through active sites, and removed nodes only from a settled cluster. It now sends any command through any
running node, while a script stops, erases, rolls back and reinstalls the faulty site. Freedom alone found little:

| operator | seeds that find the vote on its own loss | that find the forgotten epoch |
|---|---|---|
| any order, with one site after another cut off | 0 of 2,000 | 1 of 2,000 |
| and a command just before the fault, with one site cut off | 0 of 1,500 | not run |
| and the outage moves to another site when the fault begins; the operator is usually outside it | 7 of 6,000 | 2 of 8,000 |

A fault begins only when the last has ended,
which takes an answer from every site. So at its start every site knew the latest epoch, and independent
draws almost never undid that. The layout file also hides the first hole, unless the site is installed again from a stale site.

| found | seeds | fix |
|---|---|---|
| A lost site got replicas on a node whose `node add` had not returned. After `rejoin`, repeating that command waited for the node's vote. | 1 of 24,000 | At a joining site the repeat needs no vote. |
| A survivor had missed that a third site joined, and asked for `--force`, which the simulated operator withheld. | at least 3 of 60,000 | The operator's fault: the manual allows it there. |
| Repeating `site add` was refused once a node had been added to that site. | 1 of 50,000 | It needs only its own nodes to be there. |

Two more came from reading the code for this operator: a move whose next set kept a dead node never ended, and `--dead` could remove
the only replica at a joining site.

## `--force` at a site that was marked lost

A site that has heard nothing since it was marked lost cannot tell that from the loss of the other, so no node can refuse the command. But
one site alone accepts no save and decides no lock. The harm comes with the next steps, and those can be refused.

| step | guard |
|---|---|
| The lost site gets a second site | `site add` needs the cluster directory, whose node directories name every site that was added. It refuses a site whose layout lacks one. So only the half that asks first can grow. |
| Its epochs overtake the cluster's, whose nodes then adopt a layout in which they are lost | No epoch removes a site, so a node refuses a layout that lacks one of its own. |

Recording the forced decision in the cluster directory would refuse the command itself, but would make `mark-lost` need that directory, which may have
been at the destroyed site. Not covered: a copy of the directory from before the addition, `POST /v1/membership` without the CLI, and `rejoin` of a third
site that was lost earlier. The simulated operator still never forces at a lost site, because the two halves do give one epoch two layouts.

## An abandoned `mark-lost`

A proposal that one acceptor holds can be completed at any later time, even during the next disk fault, and without the question about unready
survivors. `site rejoin` seemed to undo it: of an active site it only polled a majority, which missed that acceptor, and reported success. The site was then
lost all the same. It now always takes an epoch, which ends every proposal of the one before. The simulated operator abandons three in ten of
its `mark-lost` commands for sites that may be running, and then cancels them.

Completing such a proposal only with ready voters was rejected: a confirmed `mark-lost` whose proposer crashed would then wait for the lost site.
