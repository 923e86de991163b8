# The number that a sync reports

**Problem.** The independent check saw `sync` exit with 0 and report a number whose changes it lacked, while its site's disks were full. The poll took the
highest number of one quorum, which may be on a single replica, and read the feed at another quorum. The fix, a number that a whole quorum has applied
(`find_quorum_number`), was made from reading the code, and nobody had reproduced the fault.

**Reproduction.** Three sites of three nodes on one machine, with the data directories of site c on 300 MB `tmpfs` mounts. Site a adds one file with each change, about
25 times a second. The three disks are filled 6 s apart and then freed, three times, in three orders. One workspace for each node of c syncs without pause. A sync is
wrong if it has fewer files than its number.

| commit | syncs with status 0 | wrong |
|---|--:|--:|
| `3279bc3` | 3,629 | 575 |
| with the fix, two runs | not recorded | 0 |

So the guess was right, and the fault was far from rare once two replicas of three are full.

**Simulation.** Clients now sync as the poll does, and the final log must confirm each number. 200 random seeds do not find the fault with the fix reverted: a
full disk rarely lasts until a log's padding is used up. The scenario in which a site's disks fill in turn does.

**No number.** A poll has no number if the log does not answer in 2 s, or if the client already knows a higher one than the quorum. A workspace then kept its
last number, so after `sync --change 3` a sync of the heads showed "3, plus later changes". It now keeps a number only if it continued the feed
of that sync, or if the site has at least that number.
