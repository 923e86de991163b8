# Groups, access rules and submit policies

**Problem.** A trial as a studio found that an outsourcer could not be kept out of one subdirectory, that a change of team needed a new token,
that `save -m ""` stored a 300 MB `Final FINAL (2).mov`, and that any artist could pass a lock. Rights were prefixes inside each token.

## How the rules are stored

| option | why not |
|---|---|
| one numbered document, replaced by each edit | Of two concurrent edits one is lost, or must be refused. A starting node reads records without their numbers, and a message holds only 16 KiB. |
| edits ordered by the system depot's log | The same start: the order must follow from the union of some replicas' records, without a quorum. |
| independent edits with Lamport numbers | A site could get `group add` without the denial before it. Holding an edit back until its predecessors arrive would stop all later denials for good if one was lost with its site. |
| **edits with Lamport numbers, each also a version of one file** | chosen |

The catalog accepts a version only after its parents, so every replica and backup has each edit with all earlier ones, and announcing the heads confirms everything.
The records lie among the revocations, so loading, polling, rejoining and restoring needed no second implementation, and no new peer request.
An edit takes two WAN round trips for reading the heads, one for the save, and one for the announcement.

## How a denial follows a branch

*Reading the depot's branches for each request* was the first plan. It costs a quorum read for each request of a denied user, races with a branch that one replica has applied,
and knows nothing of branches that are copies, such as those across depots. So a mapping is an edit like any other, stored before the branch:

- The creator saves and then reads the acknowledged edits, and so does the author of a denial. One of them sees the other, and its announcement covers both.
- Requiring every *node* to confirm would stop branching whenever one of 36 is down. So a denied user is served only within 3 s of a read of the site's records, and the creator waits that long if a node is silent.
- A silent *site* still refuses a branch of denied files. The alternative, a lease over the WAN, would refuse every denied user at a site that is cut off.
- A request can outlive the creation: `changes --follow` waits 8 s. So rights are checked again after each read, and before each commit.
- The backup copied the system depot first, and so could have had a branch without its mapping. It now fetches the last edits again at its end.
- Registering first took three round trips, about 0.4 s of the 0.6 to 0.76 s of a branch at 80 ms. The first read is now skipped, and the mapping is saved again in the rare case that it is not last.

No grant at the destination lifts a mapped denial: `grant vendors game/feature`, the natural next command, would otherwise expose the secret. Denials of writing do not map, or no branch of a frozen release could be edited.
Single copies are not followed: moving a finished asset out of a secret directory is how it is published.

## Cost

A token's rights were computed once for each state of the rules, as sorted ranges, which [path filters](path-filters.md) have replaced. Microseconds of the nodes' CPU for each request, on one cluster with 1,000 rules and 50 policies, all in one depot of 1,000 files:
the median (and range) of 45 alternating rounds, in a build with `opt-level = 1`, on a busy machine without hardware counters.

| rules that match the user | 0 | 40 | 960 |
|---|---|---|---|
| read of 4 KB | 82 (46-142) | 87 (48-121) | 85 (46-141) |
| save of 4 KB | 1,509 (870-2,266) | 1,514 (1,033-2,749) | 1,453 (1,044-2,245) |
| listing of 20 files | 410 (311-637) | 418 (308-593) | 469 (342-735) |
| listing of 1,000 files | 7,916 (6,778-9,334) | 8,117 (6,494-9,056) | 9,533 (8,099-11,022) |
| poll without feeds | 136 (46-244) | 163 (72-290) | 648 (371-903) |

The goal was under 5%. Reads and saves differ by less than the noise, which is larger than that. An earlier run on two clusters, at a load average of 100, gave 77 (61-93) for a read without any rule and 86 (71-97) with 1,000 that did not match; it does not settle the question.
Listings and polls miss the goal for a user with hundreds of holes under the prefix: a listing scans each range, and a poll returns them. A digest of the rights in the request would remove the latter.

## Submit rules

Only the commit knows every size and the change's id, so it decides, and a stored id passes. Deciding only there would store a refused upload as an unnamed content.
So an upload is also checked before and after its body, and refused there unless the file's log, pulled from all sites, has a version that it may repeat.
Judging a retry by the log alone was rejected: the same bytes under another key would have passed.
The size of a compressed upload is known only once it has arrived, and the contents of a change are staged before its message is known.

## Workspaces

Hiding the denied names from the client would have made a later denial look like deletions, or like versions that a restore lost. So a reply names them, and a selection has exclusions.
A feed skips denied files for good, so its cursor expires when the readable paths change.
