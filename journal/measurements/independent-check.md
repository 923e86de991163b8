# Independent check

The product's own harnesses share its client, its types and its authors' assumptions. This check was
written from the documents alone, by models that had written none of the product: `tests/independent`
has its own HTTP client, delta encoder and checker. Its tests corrupt a correct record in over 120 ways, and each must be
reported.

## Lock handoffs, three-way merges and membership changes

Two more models that had written none of the product extended the check to 39 checks, and ran it.

| promise | check |
|---|---|
| A lock lasts exactly until its holder's save or release returns; an interrupted save ends no later lock | `releases`, `workspace_locks` |
| A merge of text is the three-way merge of its parents, also with several bases | `text_merges` |
| `node add`, `node remove` and `backup create` succeed under faults, and all layouts agree | `operations` |
| Only a node that a purge's reply names may still serve the content | `purges` |

### Method

Three sites of three four-core virtual machines, 80 ms apart, with TLS. A tenth node joined while another was paused, and one was removed while its site's clocks were wrong.
Each site had a client with the HTTP load and nine workspaces. A fourth client had nine more, and lost power four times. The workspaces edit small files, a text file, and a PNG, a zip, a compressed `.blend`
and an FBX of 11 to 32 MB. The load lasted 378 s.

| fault, each for 3 to 19 s, with about 4 s between two | count |
|---|---|
| pause; kill | 1 node and 1 site; 1 node |
| power loss | 2 nodes, one of them during its rebuild; 1 site; all nodes |
| partition between sites | 1 isolated site; 1 that cannot send; 1 cut link |
| partition inside a site | 1 node from its site; 1 node from all nodes |
| 2% of packets lost, 2% repeated and 5% reordered | 1 link |
| clock jump of a site | 30 days ahead; 1 hour back |
| full disks | 1 node; 1 site, except for one content disk |
| a content disk that hangs (`fsfreeze`), and then fails every call (ext4 shutdown) | 1 |
| erased disks | that disk's whole site |

One backup was taken while a site was paused, and continued after the load and its last purges. Each state was restored, by a `restore` that was killed and repeated, into a cluster of another shape.
Every version was read through each of the nine remaining nodes, and through one node of each restored cluster.

### First run, on `4d49220`

308,814 requests and commands saved 47,880 versions, and 268 purges were confirmed. **37 of the 39 checks found no violation. No content was lost, and no byte, head, number, tree or tag was wrong.**
Of 243 saves over a lock, 240 got 423 and three no reply. The restored clusters had 17,507 and 50,005 versions. The wrong `sync` at a full site, which [`3279bc3`](#final-run-on-3279bc3) had, did not recur.

| reports | cause | state |
|---|---|---|
| 5 of `workspace_locks` | At the full site, `lock --accept-update` exited with 3 and called the file outdated, because the site could not store the previous holder's save. | `8122755` exits with 1 and names the cause |
| 3 of `availability` | A large save with an acknowledged parent got 503 "no reachable node holds the requested data". Two were resumed uploads, and one repeated an acknowledged delta of 16 MB. | see the final run |

In a trial on one machine, a `backup restore` that was killed after its last step was repeated, and exited with 1: "the cluster already holds versions". The cluster was complete.

### Final run, on `d0798c4`

The run was made once, with the same checks and faults, and one more: the disk of one node's `data_directory` hung for 19 s, and the node paused itself. That disk lost nothing in the power loss of all nodes. The load lasted 398 s.

306,104 requests and commands saved 46,906 versions, and 281 purges were confirmed. **38 of the 39 checks found no violation. No content was lost, and no answer was wrong. `availability` found four.**
Of 259 saves over a lock, 249 got 423, four 503 and six no reply. The restored clusters had 16,882 and 49,042 versions.

The four are the first run's 503. **A purge of any content can fail an unrelated large upload that is in progress.** In all, 8 of the 44 saves of a resumable upload got it, each after about 6 s.
Nothing is stored. It was open when this was written. The trials on one machine ran only `LargeSaves.send_upload`:

| guess | trial | saves with 503 |
|---|---|---|
| a wrong hint of the size or the parent | each combination, with uncut appends | 0 of 108 |
| a cut append | no fault | 0 of 201 |
| a silent holder at another site | one site paused | 0 of 383 |
| a purge drops the upload's push | `PurgeLoad` beside it, with one purge a second | 11 of 149; without it, 0 of 185 |

**Simulation seeds 4,000,000 to 4,099,999 had four violations**, all of `Locks`: a site stored an unforced save over a lock that it had granted less than 2 s before.
They were open when this was written. The checker had [just been made as strict as before](test-audit.md) in this respect.

| seeds | the granting site |
|---|---|
| 4032323, 4070585 | The node that answered was still catching up after its start. |
| 4083937 | A crash in a write was injected at that node at the moment of the grant. |
| 4024406 | One of its nodes was cut off for 0.1 s just after the grant, and later stored the save. |

A guess: a node returns a grant that a majority of other sites has decided before its own site's replicas have learned it.

Not covered in either run: old or corrupt disks, a destroyed site, `site add`, `mark-lost` and `rejoin`, `force=true`, and workspaces after a restore. No `blocked_audit` was recorded, so `pending` had nothing to check.

## Purges, restores, merges and locked saves

A model that had written none of the product extended the check to what 0.3.0 adds, which gives 36 checks.

| promise | check |
|---|---|
| A save over another user's lock gets 423 at every node of a site that lists the lock, and stores nothing | `invalid_requests`, `refusals` |
| After a purge's 201, every connected node answers 410, and no node's files have the bytes. No other version is refused or harmed | `purges`, `durability` |
| A backup taken under faults restores into another shape with the same versions, numbers, times and tags; changes are whole | `restores` |
| A merge of text keeps each parent's edits, and no version has conflict markers | `text_merges` |
| A killed and repeated branch has each file once; all but its last change are incomplete, and a clone of one exits with 3 | `branches` |
| Paged heads are the heads, once each, also for a file with 600 | `heads` |
| A copy or a move with an edit is stored as the working file | `workspace_versions`, `contents` |
| During a fault, `status --remote`, `edit`, `revert`, `diff`, `log`, `heads`, `changes`, `show` and `locks` succeed too, and no command on small files waits 15 s | `availability` |

The last rule closes a gap: a command that hung until its fault ended used to be exempt, because it overlapped the end.

### Findings on one machine

Four runs of 75 s on `deltastore dev`, with a paused and a killed node, and a few commands by hand.

| finding | state |
|---|---|
| 1. A node that resumed from a pause stored a save over another user's lock, in both runs on that build. It asked only its own stale replica. | fixed in `296db16` |
| 2. `resolve` of three text heads used one base for all. If one head reverted an edit that it shared with another, the edit returned, with status 0. Found by reading, and reproduced. | fixed: the user gets conflict markers |
| 3. If the merge base is purged, `resolve` exits with 1 until `--take` is given. `revert` and `diff` of a file whose parent is purged exit with 1. | `resolve` is fixed; `revert` and `diff` are not |
| 4. After a killed `lock` of a new file, `unlock` exits with 1 if no lock was taken. | left; the check accepts this one message |
| 5. With three users who edit separate lines and all resolve at once, about 65 of 100 merges mark overlaps, probably because they have several bases. | left; safe |
| 6. With one purge a second, one of four backups gave up after 8 attempts, and said so. | [fixed](../decisions/backup.md#what-happened-after-the-backup) later |

The check was wrong once: a save that timed out at a paused node was processed after the lock's release. Such a save may now become a version; a 201 is still a violation.

### Method on separate machines

Three sites of three eight-core virtual machines, 80 ms apart at 1 Gbit/s, with TLS. One node of each site had three content directories. Each site had a client with the HTTP load and seven
workspaces. A fourth client had seven more, and lost power four times. The workspaces edit small files, a text file, and a PNG, a zip, a compressed `.blend` and an FBX of 11 to 33 MB that real programs wrote.
The load lasted 368 s.

| fault, each for 4 to 25 s, with about 4 s between two | count |
|---|---|
| pause; kill | 1 node and 1 site; 1 node |
| power loss | 1 node; 1 site; all nodes |
| partition between sites | 1 isolated site; 1 that cannot send; 1 cut link |
| partition inside a site | 1 node from its site; 1 node from all nodes |
| clock jump of a site | 30 days ahead; 1 hour back |
| full disks | 1 node; 1 site |
| disk faults, at one site | 1 content directory deleted under load; 1 erased node |

Two backups began under these faults. After the load, up to 80 versions of the workspaces were purged, and one backup was continued. Each was restored into a cluster of two sites, with one
and with four nodes each, by a `restore` that was killed and repeated. Every version was read through each original node, and through one node of each restored cluster.

### First run, on `ae58c61`

320,172 requests and commands saved 46,488 versions, and 320 purges were confirmed. **No check found a lost content, or a wrong byte, head, number, tree, tag or lock.** Of 336 saves over a lock,
332 got 423, two 503 and two no reply. The nodes' files had 1,644 markers of versions that were not purged, and none of a purged one. Both restores were complete. There were 26 reports:

| reports | cause | change |
|---|---|---|
| 3 of `purges` | With one link cut, a node at its other end served a purged content up to 0.4 s after the 201. The manual excepts a node that is "cut off"; this one still reached the third site. | The record of faults now lists both sites as `disconnected`. |
| 17 of `working_files`, `workspace_versions` and `synced_trees` | The raw files were hex text. `resolve` wrote conflict markers, and `save` then stored nothing, with status 3, as documented. | They have NUL bytes. |
| 2 of `workspace_versions` | The artist wrote an old content at a path that a move had emptied, which is a stale edit by design. | Copies get unused names, and the samples are not moved. |
| 4 of `availability` | `rm` refused a file with unsaved changes; the check repeated a `resolve` that was complete, with a new message. | `rm` and `mv`, which use no network, are exempt again. |

The first attempt at the restores failed, because the script started the second `restore` before the killed one had exited.

### Final run, on `3279bc3`

The run was made once, with the same faults. 307,083 requests and commands saved 44,785 versions, and 254 purges were confirmed. **33 of the 36 checks found no violation. No content was lost,
but one answer was wrong.** No check was changed afterwards, so a new run may report the last two rows again.

| reports | cause | state |
|---|---|---|
| 2 of `synced_trees` | While all disks of its site were full, a plain `sync` twice exited with 0 and reported change 576 without later changes. Its tree still had a file that another site had deleted by that number. The next `sync` after the fault removed it. `sync --at` and `--change` were right meanwhile. A guess: the position and the feed came from different replicas. | a fault of the product; open when this was written |
| 3 of `availability` | With one link cut, a content was saved and purged at one end within 0.5 s. A node at the other end answered 503 for it, not 410, for at least 5 s. | no wrong bytes; [fixed](../decisions/purge.md#a-site-that-has-not-heard-of-it) later |
| 3 of `availability` | `resolve` exited with 1 and asked for `--take`, because the working file was older than every head. | intended; the check does not model it |
| 2 of `workspace_versions` | In that state, with one head beside a deletion, `resolve` stored that head's content and not the working file. | intended; the check does not model it |

The poll that `sync` and `clone` use now reports only a number that a whole quorum has applied (`find_quorum_number`), not the highest of one replica.
That is the likely cause of the `synced_trees` reports. The check was not repeated after the fix.

Of 275 saves over a lock, 269 got 423 and 6 no reply. The nodes' files had 1,573 markers of other versions, and none of a purged one. Both restored clusters, of 27,995 and 46,923 versions, passed `restores` and `verify`.
The first of those backups had warned that two sites did not answer.

Not covered: membership changes, old or corrupt disks, a hung disk, a destroyed site, packet loss, `force=true`, `backup purge` and `--undo-purge`, workspaces after a restore, a `sync` that meets a
purged head under load, a `sync` that moves an unsaved edit, and all that [is listed below](#not-checked) but `branch`, `edit` and `revert`.

## Workspaces, the depot log and availability

### Method

Sites of 4, 3 and 3 four-core virtual machines, 80 ms apart, with TLS. Each site had a client machine with the HTTP load and eight workspaces;
a fourth machine had eight more workspaces, and lost power six times. Clients were in no partition. The workspaces edit small PNG, zip, zstd and
raw files, and four assets of 11 to 32 MB that real programs wrote: a PNG, a zip, a compressed `.blend` and an FBX. The check's own code
decodes, edits and encodes them. About one command in ten is killed.

| fault, each for 7 to 31 s, with about 4 s between two | count |
|---|---|
| power loss | 1 node; 1 site; all nodes |
| kill; pause | 1 node; 1 node and 1 site |
| partition between sites | 1 isolated site; 1 that cannot send; 1 cut link; 1 across all sites |
| partition inside a site | 1 node from its site; 1 node from all nodes |
| clock jump of a site | 30 days ahead; 1 hour back |
| full disks | 1 node; 1 site |
| disk faults, all at one site | 1 erased node; flipped bytes in a running node's content; flipped bytes in all files above 20 KB of a stopped node |

The corrupt nodes were left to repair themselves. Each fault's record says at which sites everything must work, and where only catalog reads must.
A request through the failed node itself is exempt, as is one that overlaps the start or the end of the fault. A command has no such exemption for a node.

### First run, on `aae6129`

301,985 requests and commands, the audit's included, saved 49,484 versions in 440 s. **No check found a lost content, or a wrong byte, tree, number, time, tag or lock.**
`availability` reported 1,256 violations, of which 111 were the product's, and `workspace_versions` reported one.

| finding | violations |
|---|---|
| 1. One paused or cut node delayed locks at all sites by 5 to 8 s, and 11 requests got 504; so did one request for a tag name. A killed node did not. | 12 |
| 2. A node that was cut from all others answered `insufficient_sites`, and `lock` and `unlock` failed without trying another node. | 10 |
| 3. With all disks of a site full, heads and listings there got 503, although reads are documented to continue. | 83 |
| 4. `lock` of a file that another workspace held gave status 4 in place of 3, after an attempt with an unknown outcome. | 6 |
| 5. After `sync` was killed between a rename and its record, an edit of the new content was saved on the old parent: a false conflict. | 1 |
| 6. A `resolve` that was killed after it had stored its merge failed when it was repeated. | see below |

The simulation's `Availability` checker had passed; the check's earlier runs had no check of availability at all.

Token chains formed: a site stored 24 versions of the PNG in 26.5 MB, 29 of the `.blend` in 14.7 MB, and 24 of the zip in 32.3 MB, at depths up to 15.
The node that was corrupted while stopped detected 49 damages, and ended with 64.4 MB for that zip. The other corrupt node logged four.

The check made three mistakes of its own:

- 175 failures were keep-alive connections from before a node's restart. The client now reopens a connection that is closed or was idle for 5 s, and still never retries.
- 970 were two workspaces that repeated the `resolve` of finding 6 until the end, and so did no other work. The artist now goes on after that error, which is still a violation.
- In a later trial on one machine, an artist left an empty directory, whose version the checks do not model. The artist now removes it.

### Second run, on `04f6066`

This commit has a fix for each of the six findings. The run was made once, with the same schedule of faults and one more: a node of each site had three
content directories on one file system, and one of those at the faulty site was deleted under load, with 327 MiB in it.

322,471 requests and commands saved 53,434 versions in 475 s. **31 of the 32 checks found no violation, `availability` among them. `workspace_versions` found two.**
Both are false conflicts: `save` exited with 3, and every content was stored. The check was not changed for either.

1. `sync` was killed after it had removed a file. The artist created a new file at that path, and `save` gave it the removed version as its parent, not the deletion.
   That is the rest of finding 5.
2. The artist renamed a file to a path whose deleted file had the same content. `save` took that for a stale editor buffer, as `docs/artist/conflicts.md` says it does for a change that is undone by hand.

A separate trial shows that the fix of finding 5 covers only an edit in place, because it compares inodes. With `sync` killed at the sync of the directory,
an append to the file was then saved with status 0. The same edit through a temporary file and a rename, which is how many editors save, gave a false conflict.

| operation | count |
|---|---|
| HTTP saves: acknowledged; 503; 504; 507 | 34,596; 1,550; 171; 290 |
| positions; trees; differences; ranges | 2,677; 4,295; 2,657; 9,719 |
| requests for a contested tag name: won; refused | 231; 385 |
| locks granted; refused, over HTTP | 2,068; 1,603 |
| `sync` with status 0; 3; 1; killed | 3,832; 833; 52; 538 |
| `save` with status 0; 3; 1; 4; killed | 2,831; 303; 105; 9; 423 |
| `resolve`, `tag create`, `lock` with status 0 | 940; 582; 1,123 |
| commands cut by a client's power loss | 14 |
| versions of the four real-size assets; their deepest chain | 163; 14 |
| damages that the node corrupted while stopped detected; that remained | 82; 0 |

- Reads at the full site all succeeded. The case that `docs/operator/failures.md` still excepts, in which each full replica has a change that another lacks, gave no error in this run.
- Repair can cost a second near-full copy: a corrupted node ended with 14.7 MB for the `.blend`, where the other sites had 7.4 MB.
- Two artists who created the same PNG or zip at once, as two roots, stored two snapshots.
- In both runs, the tags of the machine that lost power were not read in the audit.

Simulation seeds 0 to 99,999 on this commit had no violation.

## The final run of the first release, on `1d53aac`

**None of the 20 checks found a violation in 1,013,071 requests and commands, which saved 125,281 versions.**
The run was made once. The checks were committed before it (`dd121ef`), and the fault record was complete before the audit.

### Method

Sites of 5, 4 and 3 two-core virtual machines, 80 ms apart, with TLS, were installed as `docs/operator/install.md` says.
Two more nodes, and a fourth site of one four-core node, joined under load. One node held no catalog, two had a content cache of
16 MiB, three had `save_count_max = 8`, and one scrubbed every 15 s. Each site had a closed-loop client of 34 threads, on a
machine that ran no node and was in no partition. All clients edit the same files, unevenly, and merge each other's heads.
After an unknown outcome a client repeats the save through any site.

The load lasted 1,070 s, from empty disks; 480 s in the middle had no fault. Then every version was read through each of the
13 remaining nodes, and verified at each of the four sites: 8.6 GiB of full copies. A disk fault at another site began only after the nodes
of the previous one had reported `ready` with nothing pending.

| fault | count |
|---|---|
| power loss, which drops unsynced writes | 5 of one node, 2 of all nodes |
| pause of 8 to 12 s | 3 |
| partition of 12 to 23 s | 3 isolated sites, 1 site that cannot send, 1 across all sites, 1 cut link |
| old disk | 1 whole site, by 10 minutes; a node that had joined since then came back empty |
| empty disk | 1 node; 1 whole site |
| full disk | 1 node, then its whole site |
| corrupt content | 3 bytes in each of 5 files of 1 node |
| destroyed site | 1, while it was the others' only second site; marked lost, new machines, rejoined |
| membership | 2 nodes added, 1 drained, 1 removed as dead, 1 site added |
| `site rebalance` | 1, followed within 4 s by a power loss |

### Results

| operation | count |
|---|---|
| saves acknowledged; 503; 504; 507; no reply or killed | 88,987; 4,120; 265; 5; 2,448 |
| saves refused as `overloaded`, among those 503 | 1,498 |
| acknowledged versions above 2 MiB; 4 MiB; 16 MiB | 1,160; 1,096; 108 |
| acknowledged saves of 2 to 20 MB as a delta; a snapshot; raw | 112; 30; 87 |
| large bodies cut or stalled; with a wrong hash; appends cut | 289; 193; 186 |
| successful reads of heads; contents; ranges | 214,913; 416,289; 24,354 |
| listings; feed states; tags; revocations | 14,084; 13,330; 1,673; 845 |
| replies with read routes, for the admin; for a restricted token | 935; 868 |
| reads at a routed node with a restricted token: 200; 403 | 2,083; 2,091 |
| reads of heads; contents; saves, at a `ready` node of a rebuilt or new site, with over 100 pending | 8,179; 10,917; 3,160 |
| `put` that printed a version; killed before that; exit status 4 | 2,263; 722; 1 |
| `get --base`, all with exit status 0 | 2,259 |
| `POST /v1/verify`, all answered with 200 | 1,468 |

Saves count attempts, and a paged log or listing counts as one request. 253,322 of the reads of contents were of a few
popular files, to cause routes. The deepest chain that a node reported was 16.

### Notes

- The script for the old disks left the node without a backup with a dangling link as its `data_directory`. The node
  refused to start, with `File exists (os error 17)`, until the directory was created.
- Nothing shows that a read or the scrubber met the corrupt bytes: the node logged nothing about them. It completed later scrubs
  and reported no damaged content, and no read was wrong. Its disk was erased before the audit.
- Two earlier trials of 40 and 50 s on one machine, without faults, tested the new checks, and had no violation.
  So had 1,000 runs of `put` with a kill timed at the moment of its reply: 583 died before they printed, and each had one version after its rerun.

## Promises and their checks

| promise | source | check |
|---|---|---|
| 1. Every node returns every acknowledged version, and every site rebuilds it from its own disks | core | `durability`, `contents` |
| 2. Concurrent saves are distinct versions; heads are exactly the unmerged ones | core | `identity`, `heads`, `convergence` |
| 3. At most 16 delta applications, as the nodes report it | core | `depth` |
| 4. A site shows its own saves in heads, reads, logs, listings and feeds; all nodes converge | core | `heads`, `logs`, `convergence` |
| 5. An isolated site acknowledges no save, tag or revocation, and soon answers 503 | core | `isolation` |
| A change is atomic; a listing is one sorted state across pages; a feed ends in such a state | guarantees, API | `heads`, `listings` |
| A 4xx, 503 or 507 never becomes a version | guarantees | `refusals` |
| One key is one version, through any site; a version is what was sent, copies and deletions included | API | `identity` |
| No 404 or 422 for an acknowledged version | guarantees | `lookups` |
| Whole, range and batch reads return the saved bytes | API | `contents` |
| A log lists children before parents | API | `logs` |
| An error arrives within 10 s, with a documented code, and a 503 has `Retry-After` | guarantees, API | `errors` |
| A tag is immutable and durable; a second manifest is refused | API | `tags` |
| Rights hold for saves, reads and listings; a revocation holds at once at its node, and finally everywhere | security | `rights` |
| A streamed, chunked, resumed or staged upload above 4 MiB is the bytes that were sent, also with a wrong `size` or `parent` hint | API, protocol | `identity`, `contents`, `durability` |
| An incomplete body or a wrong `Deltastore-Hash` stores no version, and the key stays usable through any site; a stalled body gets 503 | API, protocol | `invalid_requests`, `refusals`, `errors` |
| After a cut, an upload keeps its confirmed bytes, and bytes below its offset are skipped | API | `uploads`, `contents` |
| A version id is not found, and is no parent, under another path, also at a node that has cached it | API, protocol | `invalid_requests` |
| `other_heads` names the other heads of the site | API | `other_heads` |
| Upper-case and decomposed spellings name the same file | API | `heads` |
| A restarted node has work pending while a node of an active site is down | guarantees | `pending` |
| Every listed version has its content, acknowledged or not | guarantees | `durability` |
| Damaged content is never served, and is repaired | guarantees | `contents`, `durability` |
| `put` stores one version after exit status 0 or repeats of 4, and none after 1; `get --base` writes the right bytes or none | command line | `identity`, `refusals`, `contents` |
| After a kill, the same `put` from the same directory gives one version | command line | `identity` |
| A delta, snapshot or raw body of 2 to 20 MB is stored as its content; with a wrong hash it stores nothing | API, delta format | `valid_saves`, `identity`, `invalid_requests`, `refusals` |
| A 503 `overloaded` has `Retry-After` and stores no version | API, operations | `errors`, `refusals` |
| A rebuilt site serves correct heads and reads while its content still arrives | operations | `heads`, `contents`, `lookups` |
| Every stored change has one number, time and digest at every node, after its parents, copy sources and predecessors | guarantees | `numbers`, `order` |
| A time selects one number forever; times never decrease, and one site's clocks push none ahead | guarantees | `times` |
| The present includes the site's acknowledged saves | guarantees | `positions` |
| A tree or a difference at a number is the same at every site, forever | builds, API | `trees` |
| A tag name has one owner; a workspace's tag has its saved versions | builds | `tag_owners`, `workspace_tags` |
| A file has one lock holder, who has the previous holder's save; a retry gets its first outcome; a late release is harmless | guarantees, locks | `locks` |
| No command removes unsaved content or leaves a torn file, also after a kill or a power loss | workspaces | `working_files` |
| `save` stores exactly the user's changes, once, on the version that was edited, and nothing after status 1 | workspaces | `workspace_saves`, `workspace_versions`, `durability` |
| After status 0, `sync` has the tree of its number, time or tag, all saves of its site, and whole changes | workspaces | `synced_trees` |
| With a quorum at two sites, saves of one or several files, reads, listings, numbers, tags, locks and `sync` work; an isolated or full site still reads its catalog | guarantees, operations | `availability` |
| Installation, `node add`, `node remove`, `--dead`, a full disk, `site rebalance`, `site add`, `mark-lost` and `rejoin` work online | operations | done under load |

## Not checked

- The Python client, the web page, the import, Windows and macOS. `branch`, `cherry-pick`, `undo`, `revert`, `restore`, `edit`, stale editor buffers,
  links, empty directories and ignore files.
- Shared and broken locks, conditional requests, token expiry, the 5 s spread of a revocation, the stated limits, and that an aborted upload leaves no file.
- Failed `fsync` and unreadable sectors. Lost, repeated and reordered packets only on `b85e3a1`.
- Membership changes, old disks and a destroyed site: only up to `1d53aac`, so without the depot log.
- `overloaded` from `waiting_count` or the pending counts, and that `site rebalance` reaches its 1.05.
- Two-site clusters, the systemd unit and the kernel settings; nodes were started directly, as the service's user.
- Single replicas: heads and logs come from a quorum, so convergence is checked for each node's answers.
- Performance and capacity figures.

## Earlier runs

| commit | load | checks | requests | versions | violations |
|---|---|---|---|---|---|
| before `05564ee` | 520 s, stopped early to study finding 1 | 14 | 338,578 | 57,337 | none, but see below |
| `05564ee`, development build | 300 s | 14 | 232,173 | 39,989 | none |
| `2917547` | 580 s | 14 | 390,449 | 68,537 | none |
| `b85e3a1` | 880 s | 18 | 559,740 | 88,119 | 500 of `durability`, from the checker's client |
| `34318c2` | 440 s | 18 | 256,711 | 40,160 | 56 of `errors`, from the run's partitions |

The first three had three sites of three one-core machines. The last two had about the machines and faults of the final run.

### Findings in the product and its documents

1. **An empty site took about four minutes to catch up on 47,500 versions** (first run; fixed in `05564ee`,
   whose message understates the count). Reconciliation fetched late time ranges before earlier ones
   that were still being split, so those changes lacked ancestors. The ancestors then came in breadth-
   first order, which is not topological across merges, and each misplaced one cost a WAN round trip.
   Ranges are now listed in order, and ancestors are sorted. On `2917547` the same step took 34 s
   for 44,000 versions, under load. The two parts were not timed separately. The scenario
   `gap_with_merges_takes_few_fetches` fails without the fix.
2. **During that transfer, `cluster status` advised `site mark-lost` for healthy sites**, because
   `blocked_on` was left from an earlier attempt. Fixed in the same commit, without a test of its own.
3. **"504 for about two seconds after the other sites go silent" was false.** In a trial on one machine, a
   save that began 5.3 s into an outage got 504: each node detects failures only through its own requests.
   That is by design, so `docs/operator/guarantees.md` was corrected, and the check's 4 s now count from that node's
   first 504 instead of from the outage. This is the only check that changed after a failure.
   The protocol's author reviewed the change: it is as strict about acknowledgements, which is promise 5, and
   looser about how soon 504 gives way to 503, for which the interface states no time.
4. **"507 only when three holders are full" was incomplete.** With a site's disks full, 82 saves got 504,
   and a large body gets 507 from the receiving node alone. `docs/operator/failures.md` now says so, and also how
   to replace a lost site's machines.

### Mistakes of the check

- **Power losses were missing from the fault record.** The first run reported 19 requests without an answer in 10 s. All were in
  flight to a node at the moment that it lost power, which closes no connection. The record now lists those moments.
- **A stale connection** (`b85e3a1`). One `POST /v1/verify` of 500 versions failed in 1.3 ms, less than a round trip, and the audit does
  not retry. The client kept connections by thread id, which Python reuses; that node's thread had ended 179 s earlier, and a node closes
  an idle connection after 120 s. All nodes of the site had returned the 500 contents, and the request succeeded when it was
  sent again as a diagnosis. A second model agreed, though the reuse is inferred. Connections are now thread-local.
- **Partitions that included the clients** (`34318c2`). In each of the 56 requests without a reply, the client and the node were on
  opposite sides for at least 7.5 s. The record was not amended. The final run partitioned only the nodes.

An author of the product added `receipt_expired` to the accepted 503 codes. A second model found the check as strict as
the API's table of errors: the reply still needs `Retry-After` and must arrive in time, and `refusals` still forbids a version.
