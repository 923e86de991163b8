# The first six independent reviews

The code was reviewed six times, by readers who wrote none of it, against the design's invariants, the style rules and the
documentation of what it depends on. The [second](#second-review) and the [third](#third-review) read what was left,
the [fourth](#fourth-review) the changes since `748b64b`, and the [fifth](#fifth-review) and the [sixth](#sixth-review) those since `49ab8a7`.
Each "Left as it is" describes the code at the time of its review.

Read in full: `cluster`; `server` except `openapi.rs` and the page's scripts; the workspace except `import` and `report`;
the store's log, and its index's top level and manifest; the runtime's disk, TLS and receiving side; the client's HTTP
transport. Not read: `delta`, the rest of `store`, `runtime` and `client`, `simulation`, `testkit`, and most of the CLI
and the Python client.

## Findings that were fixed

### 1. A site could lack contents permanently

The fetch queue drops an item whose key has another owner, and relies on the follower to read the catalog again when the
placement changes. The follower compared placements once per cycle. If a node was added and removed within one cycle,
it saw no change, and its cursors stayed past the dropped items. A cycle takes 0.6 s normally, but 4 s for each slow
replica. The contents were still at two other sites, but nothing queued them again.

Adopting a layout with another placement now requests the rescan. `crates/cluster/tests/in_process/placement.rs`
failed before the fix, with a content still absent after 120 virtual seconds. My first version of that test passed
without the fix: its exports hung instead of failing, so the batch was still in flight when the network healed.

### 2. A power loss after `sync` or `clone` could turn a truncated file into a version

Working files were renamed into place and recorded without a sync. rename(2) is atomic for the name only.

| option | verdict |
|---|---|
| One sync before the state records the files | Not enough. After a power loss between the rename and the sync, the truncated file has neither the old nor the intended value, so it counts as an edit. |
| A marker that makes the next command verify the files | After a reboot it can tell damage from a real edit only by timestamps, and a wrong guess destroys work. |
| Sync before the rename, and sync the directories before the state | Chosen. Every crash leaves the old or the new content. |

Downloads are synced in batches of 64 MiB or 8,192 files: with one `syncfs` on Linux above 32 files, and otherwise with
parallel `fdatasync` calls. `cp`, `get -o` and the Python client's `download_file` had the same defect, and now sync
before their rename too.

Cost, for a clone of 2,000 files of 30 KB on ext4, alternating, dev profile, load average about 180 on 32 cores:
0.28, 0.34, 0.40, 0.40, 0.45 s before, and 0.51, 0.58, 0.67, 0.68, 0.68 s after. That clone makes 26 sync calls.
`get -o` of 256 MiB was too noisy to compare (0.29-1.74 s before, 0.38-0.85 s after). `syncfs` also waits for other
programs' unwritten data; these runs flushed it beforehand. I checked the order of the calls with `strace`, and unit
tests check that no file is renamed unless its batch was synced. No real power cut was tested.

### 3. A restarted node accepted revoked tokens for `site mark-lost` and monitoring

Its own replica's list would not do, because only three nodes of a site hold that partition. Revocations are never
undone, so any replica's entry is right. Until the node has read the list from a ready quorum, these requests now use the
union of all replicas that answer within a second, ready or not. With no answer, `mark-lost` gets 503. The test wipes the
asked node and leaves the revocation on one other disk, whose replica is not ready.

### 4. `If-Match` was ignored

RFC 7232, section 3.1, requires an origin server to evaluate it. A client that resumed a download of the head with `Range`
and `If-Match` got the tail of a newer version; it now gets 412. A save with `If-Match` or `If-None-Match` was stored
unconditionally; it now gets 400.

### 5. Ignore patterns did not match decomposed names

The pattern `café.txt` did not hide that name in NFD, although both are one path. Patterns and names are now folded.

### 6. Duplication and dead code

The membership change was two equal enums and a conversion; it is one. Error replies with a special status share
`create_refusal`. `get_frame_length` had no caller. Of the 49 pairs that the duplicate finder reported, 46 match only in
shape, and one of the other three is a function signature. The last is listed below.

## Checked without a finding

| subject | against | result |
|---|---|---|
| Save rounds, generations, receipts | invariants 3 to 5 | A vote reads the generation after its sync. Every path that may have sent the record ends in 504. |
| Heads, listings, catch-up, Paxos | invariant 6, the restart and membership rules | Quorums intersect, also during replica moves and a forced change. |
| Handoff | invariant 7 | The drop ticket precedes the listing, and the epoch is held during the drop. |
| Rights | each route | Every path is checked, also of copy sources, delta bases and batch entries. The store hashes the received bytes, so knowing a hash gives no access. |
| Users' text | headers and logs | Headers hold only hex and numbers; log fields are escaped. |
| Log, attachments, index | fsync(2) | Directories are synced after creation. A failed fsync is never retried as if it could succeed. The index is derived data. |
| `syncfs` | sync(2) | Linux waits, with the guarantees of an `fsync` of every file. |
| TLS | the rustls configuration | Peers need a client certificate of the cluster's authority and TLS 1.3. Plain HTTP is refused off loopback at both ends. |
| `node.toml`, topology, ignore file | 69 generated variants | No silent misread or crash. 23 were rejected with the cause: invalid TOML, invalid names, missing fields. |

**The changed test `flip_and_repair`.** It now syncs one more record after each flipped byte. That is as strict as is
possible: without a durable successor, a damaged last batch and a torn write are the same bytes. The test still restarts
between the flip and that record in half of the cases, and still demands that all contents return afterwards. The cluster
covers the excluded case as a rolled-back disk: a start replaces the incarnation and requests an audit, and the follower's
cursors follow their contents in the same log, so they roll back too.

## Left as it is

- If no replica of the revocations answers, monitoring accepts any unexpired signed token.
- On macOS and Windows a clone syncs each file separately. Neither was run.
- The executable bit is set after a download is synced, so it relies on the file system ordering it before the rename.
- `save` does not sync the user's own files. If an editor did not either, a power loss can truncate them.
- `HEAD` honors `Range`, which HTTP defines only for `GET`.
- hyper buffers up to about 400 KB of a request head, before authentication, on each of `connection_count_max` connections.
- Node certificates have rcgen's default validity and in effect never expire.
- Many methods are a bare verb on a typed receiver (`log.sync`, `index.scan`), as is usual in Rust. No Rust file exceeds 500 lines.

# Second review

Read: `delta` except its error type, comparison loops and rolling hash; `store` except the catalog's keys and the
parsing of its records; `runtime`; the CLI except its argument definitions; the client's downloads, uploads and failover; the
save, repair and catch-up code of `cluster`; and the product code of every later change, as a diff. Not read by either
review: `testkit`, the simulation's workload and history checkers, the workspace's `import` and `report`, the client's
routing and catalog calls, `openapi.rs`, the page's scripts and most of the Python client.

## Findings that were fixed

| finding | fix | test |
|---|---|---|
| An unacknowledged save could end as a version without content, in seven ways. | [disk-fault-end.md](../decisions/disk-fault-end.md) | `scenarios/repair.rs` |
| Compaction on a full disk could lose a content unnoticed. | The same entry. | `damage_to_a_moved_record_is_noticed_although_the_disk_was_full` |
| A second `get -o` of one version to one output removed the first one's lock file. A third then wrote to the first one's temporary file, which that one renamed into place. | Only the holder removes the lock file, and a new holder checks that its file still has the name. | `concurrent_downloads_have_distinct_files_and_a_later_one_resumes` |
| The HTTPS port offered no ALPN, and rustls then ignores the client's. A node that had this port as a peer's address passed the handshake and got no clear error. | It offers HTTP/1.1 and 1.0. | `https_port_as_a_peer_address_is_refused_in_the_handshake` |
| The client took any 404 whose message contained "upload", as in a path, for a lost upload, and retried it. | It matches the start of the message. | none |
| The new prefetch of generations had no timeout, so a save could fail after more than 10 s. 2 of 24,000 seeds showed it. | It ends after 1 s. | `save_whose_steps_stall_in_turn_fails_in_time` |
| `site rebalance` measured the site before its timeout began; 8 of the same seeds. | The timeout includes it. | the seeds |
| Two methods of the simulated disk had no caller. | Removed. | |

## Checked without a finding

| subject | against | result |
|---|---|---|
| Delta decoding | untrusted input | Every length is checked before its allocation. A window bounds the frames, instructions and buffers, and a work limit bounds a client's delta. |
| Index | fsync(2), rename(2) | Run, new manifest, directory, rename, directory, in that order. A run whose sync failed is removed, not synced again. |
| TLS | the sources of rustls 0.23 and tokio-rustls 0.26 | Each write is flushed. A key that does not match its certificate is refused at start. TLS 1.3 replaces its keys before the limit of AES-GCM. A server follows the client's order of suites, which a comment had wrong. |
| Streamed saves | invariants 1, 3 and 7 | A pushed content is rebuilt and hashed by its insert. The acknowledgement follows a sync, in the same incarnation, and cancels a drop. `sync_file_range` without a wait flag is only a hint. |
| Zeros ahead of the log | the crash model | They are a torn tail. If a crash undoes their truncation at a seal, the worst result is a needless rescan. |
| Reads from cached links | "no wrong byte" | The result is hashed. Inserts and the scrubber still read every record of the chain. |
| Slot digests, rebalancing, version cache | the audit, invariant 6 | Known damage changes a digest. Heads and listings do not use the cache. |

**Changed tests.** Two store tests now turn the padding off, because they count the bytes on the disk; their assertions are
the same. The scenario that damages both copies of a content flipped the middle byte of a segment, which became padding. It
now flips a byte of the content itself. The test of a holder that dies before the commit now also covers a paused holder,
and asserts the order of the requests.

## Left as it is

- An unreadable sector (`EIO`) in an index or in a log scan is an I/O error, not damage. The node fails those requests or
  does not start. Treating it as damage would let a passing error truncate a log. Since fixed.
- A `put` that is killed after its commit has stored no idempotency key, so running it again makes a second head. Since fixed.
- A file's history stores all its heads at each version, so thousands of unmerged heads of one file take quadratic space.
- `get_loss_count` and a few other methods of the store and the codec are used only by tests.

# Third review

Read: the workspace's `import` and `report`; the client's routing and catalog calls; the server's admission, listener and
`openapi.rs`; the page's scripts; the Python package; all of `simulation`; and `testkit` except its argument definitions and its
checker's tests. No review has read `tests/`, `python/tests` or `experiments/`.

## Findings that were fixed

| finding | fix | test |
|---|---|---|
| A `PUT` with `Content-Range`, as `curl -C` sends it, stored the tail of a file as a whole version. A gzip coding and a form (`curl -F`) were stored as they arrived. | 400. | `test_save_that_would_be_misread_is_refused`, `only_plain_codings_are_accepted` |
| A repeated attribute lost a value. A negative year was stored, which is no RFC 3339 time and which Python cannot parse. | 400. | the first of those |
| Requests without parameters ignored any, so `/v1/heads/…?at=TIME` gave today's heads. The manual said that they are refused. | 400. | `test_request_without_parameters_refuses_one` |
| `import git` of a subdirectory, even an untracked one, imported the whole repository above it. `GIT_DIR`, which git sets for hooks, replaced the argument. An import cannot be deleted. | The first is refused, and the variables are removed. | `only_the_named_repository_is_imported` |
| syncfs(2) reports a write error once, to the next call. A download whose write failed could belong to the following batch, whose sync then succeeded. Found in the manual page, not reproduced. | After one failure, every later `syncfs` of the command fails. | a unit test of that rule only |
| A `put` that was killed after its commit made a second head when run again. | [Below](#the-key-of-a-put). | `put_that_was_killed_after_its_commit_…` |
| A `put` that could not print its id exited with 1, "nothing stored". | It exits with 4 and keeps its key. | `put_that_cannot_print_its_version_is_not_a_failed_save` |
| An unreadable sector in an index or a log was never repaired. | [Below](#unreadable-sectors). | `tests/log.rs`, one scenario, and a new fault of the random seeds |
| The simulation's deadline allowed a second for each 64 KiB; the manual promises 256 KiB. | It uses 256 KiB. | 12,000 seeds pass |
| The OpenAPI document described 206 and 304 as errors; `Allow` lacked `HEAD`; the page ordered times as text, which is wrong within a second; `login` had its own copy of the private file writer, without the directory's sync. | Corrected. | none |

Five earlier fixes had no test. Each now has a scenario that `plant_bugs.py` shows to fail without the fix: the feed's
deadline, a late announcement, a late reply with an old term, the receipt of a dead node, and the audit after its removal.

### The key of a put

| option | verdict |
|---|---|
| Derive the key from the arguments and the content | Two deliberate saves of equal bytes would be one version. |
| One file for each command line, written before the save | Concurrent identical commands would share it. |
| One locked file for each run; a later run takes over an unlocked one | Chosen. |

The file and its directory are synced. On a busy machine a 4 KB `put` took 23.7 ms against 20.2 ms (means of 40). A 2% edit of
256 MiB took 178, 181, 195 and 201 ms against 163, 164, 175 and 178 ms, alternating. A kill in the instant between the removal of
the file and the exit still gives a second version, but the id has been printed by then.

### Unreadable sectors

An index is derived data, so `EIO` there simply rebuilds it. For a log, the danger is a device that fails for a while and
comes back: treating its errors as damage would discard good records, and at two sites at once that is outside the fault model.
So a scan reads again page by page, and gives up only a page that fails twice. More than 64 such pages in a segment, or one above
the last watermark, stay errors; `EIO` never truncates a log.

Two cases would have rebuilt the catalog's index forever, because a read would have called a record damaged that the replay
accepts. A read takes 320 bytes at once and may fail behind an intact record, so it now asks the scan. And the zeros that stand
for a page may equal its bytes, so a frame that overlaps such a page is invalid whatever its checksum. Only the simulated disk was tested.

## Checked without a finding

| subject | against | result |
|---|---|---|
| Sync and rename | fsync(2), sync(2) and rename(2) of Debian's `manpages-dev` | A new name is followed by a sync of its directory, `fdatasync` covers a changed length, and the store never trusts a sync after a failed one. `syncfs` reports errors only from Linux 5.8 on. |
| HTTP framing | raw requests to a node, and the limits in hyper 1.13's source | A cut chunked or counted body stores nothing. `Expect: 100-continue` gets 401 or 413 before the body. The longest message fits in a URL; hyper's own 414 and 431 have no body, which the manual now says. |
| Certificates | `openssl verify -x509_strict` | They pass, so strict clients accept them. |
| OpenAPI | `openapi-spec-validator`, and the JSON of 27 real requests against their schemas | All valid. |
| `import git`, `sync --tag`, `save` | 150 random histories of 15 commits with octopus merges, several roots, renames, changes of case and files that become directories, each imported in two steps | Every tag and the heads equal git's trees. |
| Topology, `node.toml`, ignore file | 69 variants | No misread or crash. 23 were refused with the cause. |
| The manual | the demo in a fresh clone, the examples of the client pages, and the constants in the code | A few omissions were corrected. |
| The later changes up to `1d53aac` | their diff under `src`, except most of `testkit`'s and the codec's second change; 15,000 seeds; twice 176 saves of 1 to 70 MiB, read back while nodes were killed | No bug. The last two product commits were only read. |
| Duplication, dead code, size | the duplicate finder, and a count of the uses of each public name | 66 of 67 pairs match only in shape, and the other is a signature. Four functions serve only tests. No Rust file exceeds 500 lines. |

## Left as it is

- The benchmark's save limit counts changed bytes where the design has the delta's size, so it is more lenient on a limited WAN.
  Its percentiles leave out failed operations. Both are in [benchmarks.md](../../docs/contributor/benchmarks.md).
- The fault harness checks the heads of the files that a listing shows, not that it shows every file. The simulation checks both.
- The simulation's `TwoSites` accepts any reply from another site during a save. The inspection of the disks is the strict check.
- While a node sheds load, eight slow TLS handshakes block its new connections for up to 10 s.
- A shallow clone, or an LFS pointer without its object, is imported as it is, and a later run does not correct it.
- `tag create` accepts a prefix without files, and the name is then taken.
- A holder that receives a large snapshot no longer tries a delta against the parent. A fallback holder without the parent
  sends snapshots too, so an outage probably costs space at the other sites. Read in the code, not measured. A later test in
  `congestion.rs` showed that it does not: such a holder offers no transfer.

# Fourth review

It covers the changes since `748b64b`.

| | read | not read |
|---|---|---|
| `cluster` | saves, pushes, fetches, reads, relaying, content disks, handoff, the depot log's leader and clients | the acceptor and `replication` (log votes, catch-up), membership, the executor, the rest of repair |
| `store` | inserts, ranks, repair, recompression, exports, scrub, parity, attachments, numbers, locks, trees | compaction, recovery, the encoding of heads, the queue of unnumbered changes |
| `delta`, `tokens` | refinement, filters, token deltas, all of `tokens` | the matcher, the rolling hash |
| `server` | rights, tickets, tokens, uploads, admission, and the handlers of files, listings, changes, trees, tags and locks | provisioning, certificates, metrics; the page was only searched for HTML built from text |
| clients | the workspace's sync, save, replace, resolve, locks, undo and import; uploads, downloads, branches; the Python package except its records and errors | the state's table and migration, the comparison for stale edits, the platform modules, failover, most of the CLI |

Of the last changes, most were read as diffs, but not the recovery of an edit after a killed sync or the exit on Windows.
`simulation`, `testkit` and the tests were not read. Nothing ran under Wine.

## Findings that were fixed

The first six were reproduced on a `dev` cluster.

| finding | fix | test |
|---|---|---|
| With `--include`, or a prefix below the depot, the ignore files above did not apply, although the lockable patterns did. Ignored files counted as new, and `sync --exact` deleted them. | Both kinds are inherited. | `ignore_files_above_a_partial_workspace_apply` |
| `sync --exact` deleted the files that only a later or an unsaved ignore file hides. | It walks the tree before the sync too, and keeps and names those files. | `an_exact_sync_keeps_the_files_that_are_ignored_before_or_after_it` |
| `undo` refused a change with files outside the workspace, unless the token hid them. Then it undid a part, with status 0. | Refused too. | `undo_reverses_a_whole_change_and_keeps_later_edits` |
| `undo` and `cherry-pick` skipped a change of case, with status 0. | They rename as `mv` does. | `undo_and_cherry_pick_apply_a_change_of_case` |
| `import git` stored `aux.png` and `.deltastore/x` with status 0, and clones then failed. | It reports them. | `submodules_pointers_and_invalid_paths_are_reported` |
| Folding is not idempotent: `J` with U+030C folds to a pair that NFC composes. It can also lengthen a path beyond the limit. `/v1/diff` parsed folded paths and failed, and a workspace called such a file `lost`. | The difference uses spellings. A workspace refuses a new name whose key folds again. Changing the folding would change stored identities. | `test_tag_differs_in_files_whose_folded_paths_do_not_parse_to_them`, `a_name_whose_key_folds_to_another_key_is_refused` |
| A forged token delta of a few hundred bytes, for a small file, could list half a million pieces: about 100 MB in each of the 256 jobs of one request. Found by reading, not reproduced. | The number of pieces is limited by the size, which is checked first. | `the_number_of_pieces_is_limited_by_the_size` |
| New code had brought back `Draft`, and a second meaning of "term". One function had no caller. | Renamed; removed. | |

## Checked without a finding

| subject | how | result |
|---|---|---|
| Early pushes and the single round trip | read against invariants 1, 3 and 5 | A receiver checks the announced hash itself, acknowledges only on `Replicate`, and confirms its receipts after the commit. |
| Ranks | read | Repair and recompression take only a base of the content's own chain or of smaller rank. A lost rank gives a snapshot. |
| Rights and parameters of the new routes | 16,587 random requests of a restricted token, with extreme numbers, times and limits | No hidden path or message, no 5xx, no panic. |
| Client-made deltas | 21 saves each of a real-size PNG, `.blend` and TGA at two sites, with reverts, truncations, and damaged base copies and signatures, in a build with overflow checks | All 189 copies verified. The client of `748b64b` synced the right bytes after 20 saves, and other bytes once, right after a save at another site, presumably before it had arrived. |
| Structure | the duplicate finder, and scripts over imports and manifests | 83 of 88 pairs match only in shape, and the others are signatures or argument lists. No import cycle between the modules of `cluster`, no unused dependency, no source file above 500 lines. |

## Left as it is

- The `sync --exact` after the one that named a file as no longer ignored deletes it. The cost of the added walk was not measured.
- A name whose key folds again can still be stored through `put`, the API or an import. A workspace may then call it `lost`, or miss it in a tree.
- A forged token delta of a few hundred bytes can still make a job hold 16 MiB of layouts, which admission does not count.
- A token with only a read right can append to the depot log, by asking for times or releasing locks that it does not hold.
- Python's `get_tag_entries` and `get_tree` do not say that the token hides files. They now raise an error.

# Fifth review

It covers the changes since `49ab8a7`, which add about 39,000 lines. It read about 13,000 lines, most of them where two new features meet.

| | read | not read |
|---|---|---|
| `store` | the caches, cached heads, inserts, chains, exports, stored links, purge, erasure, recompression | replay, closed times, the catalog's locks |
| `cluster` | preparing a save, pushes, forwarded deltas, chunks, purge, restore, the lock check; membership, delivery and the participant as diffs | the executor, hung disks, heads, the feed, trees, log transfers, repair |
| `server` | the handlers of saves, staging, bases, reads, downloads, listings, changes, polls, purges and backups | tags, trees, configuration, the page |
| `backup` | all, with its commands | |
| `client` | downloads, saves, trials of bases, base copies, the layout file | resumable uploads, the transport, failover, branches |
| `workspace` | saving, choosing bases, the sync and its planner, renames, the executor and its recovery, replacing a file | resolve, locks, undo, the state, the scan, the sync's target, similarity |
| `delta` | the conversion of pieces with the token cache | the rest |

`git-import`, the Python package, most of the CLI, `simulation` and `testkit` were only searched for duplicates and vocabulary, and the Rust among them for
unused public items.

## Findings that were fixed

Each of the first three had a test that failed before its fix.

| finding | fix | test |
|---|---|---|
| The download of a later version included a purged content as a link of its chain, until the holder had erased it, which a full disk delays indefinitely. The manual had this as a caveat. By reading, a node that had finished its own erasure could also cache such a chunk from a slower holder. | The serving node checks the links of every chunk, cached or not, against the purges, and then sends one encoding or the content. | `download_of_a_later_version_never_includes_a_purged_link_that_is_still_stored` |
| An insert of a purged content synced its file, met the tombstone, and removed the file without syncing the directory. A power loss would bring the bytes back until the next start, on a node that reported them erased. | The removal is synced. | `case_32_purge_races_a_save_a_copy_and_a_delta_on_its_content`, unchanged |
| A backup took its bases from parents and copy sources only. So every Save As became a snapshot, there and in a restored cluster: three similar files of 1 MiB took 3.0 MiB. | Without either, the base is the backup's newest content of that storage key. Four such files take under 1.1 MiB. | `test_files_stored_against_another_file_stay_deltas_in_a_backup` |
| `DeltaCache::clear_deltas` had no caller, the test for an unrestricted token was written twice, and a test called its killed nodes `victim`. | Removed; shared; renamed. | |

## Checked without a finding

| subject | how | result |
|---|---|---|
| Cached heads | read against invariant 1 | A head enters the cache only after a rebuild matched its hash, and an insert that uses it checksums every link. Cached tokens rely on the format's rule that a piece has one token form. |
| Purge against caches and early pushes | read | Every read checks the purges before any cache. The eraser clears a key's items again after the disks, and a pushed insert meets the tombstone. |
| Save As against rights and locks | read | A base is a readable version or the user's own receipt. Every entry's path is in the lock check. A purged, lost or unreadable base gives a save without bases. |
| Purge, Save As, clones and backups together | one run on nine nodes, after the fixes: six files of 24 MiB under one key, one purged, a clone at every node, two backups, a restore into two nodes, `backup purge` | Every other file was byte-identical, and the secret was in no new clone and not in the purged backup. The backup and each restored node held 25.5 MB. |
| Structure | the duplicate finder, and a script over public items | 99 of 105 pairs match only in shape. The others are signatures, import lists and a test's field list. No source file has over 800 lines. |

## Left as it is

All were found by reading, and none was reproduced. The first four have since been fixed; see [backup.md](../decisions/backup.md) and [purge.md](../decisions/purge.md).

- A backup still transfers a Save As whole, and encodes it locally. Its request can name a base only by a version.
- A restore sends every content in the directory. After an interrupted run that includes contents whose versions are beyond the manifest. They become unnamed bytes, which
  no purge can name.
- A save of a purged content is stored or pushed before it is refused.
- A workspace saves a copy of a purged file under a new storage key, without a warning, since a refused base never fails a save.
- The pair of a storage key and a hash is a separate type alias in several crates.

# Sixth review

It covers what the [fifth](#fifth-review) left of the changes
since `49ab8a7`, and the changes since `2cda479`.

## What was read

| | read | not read |
|---|---|---|
| `server`, `git-import`, the Python client | all that the fifth review left | |
| `cli` | most | |
| `cluster` | the executor, catalog reads, trees, status, log transfers, numbers, the disks' watchdog, pushes | repair, the rest of `disks` |
| `store` | locks, closed times, caches, incoming encodings, spools | replay |
| `client` | branches, polls, the transport, purges, caches, resumable uploads | failover |
| `workspace` | resolve, merges, pick, restore | undo, the scan, similarity |
| `delta`, `tokens` | chains, composition, inversion, edits, traces, layouts, scans, trials | token forms, the tokenizers |
| `runtime`, `model` | ordered reads; the types of reads, polls, purges and backups | the rest |
| `testkit`, the web page | the cluster and the scenarios; four scripts | the fault harness, `studio-day`, the other scripts |
| changes since `2cda479` | the product code of most, and every removed or changed line of a test | new tests |

## Wrong answers that were fixed

| finding | test |
|---|---|
| `diff A B --patch` failed as a whole if one of the versions was purged. | `a_patch_omits_only_the_purged_files` |
| `verify` of a mistyped prefix checked nothing and exited with 0. | `verify_fails_for_a_prefix_without_files` |
| A tag or a branch silently took the newest of two heads that differ only in their mode, which a workspace shows as a conflict. `model::has_conflict` is now the only definition. | `heads_that_differ_only_in_mode_stop_a_tag_and_a_branch` |
| `dev` could choose port 10080, which browsers refuse. | none |

## What was removed

| change | Rust lines |
|---|---|
| Three benchmarks of the store alone | -1,134 |
| Seven benchmark commands that `assets` and `studio-day` replaced. The comparisons with Subversion, Mercurial and Borg, and the start of a node with 50 TB, now run only at `2cda479`. | -860 |
| Six structs of a node's components became one table, and two methods had no caller. | -230 |
| The client and the workspace evict cached files with one function. | -34 |
| Fixes with their tests, shared limits and formats, three long functions split, and 75 constants of `delta` renamed to end in `_MAX` or `_MIN` | +77 |

That is 2,180 lines, nearly all of them benchmarks. Other work added more in the same time:

| Rust lines under `crates/` | `49ab8a7` | `2cda479` | `7495973` |
|---|---|---|---|
| product, with its unit tests | 72,150 | 87,648 | 90,445 |
| other tests, the simulation and benchmarks | 30,436 | 36,630 | 36,047 |
| all | 102,586 | 124,278 | 126,492 |

To find dead code, the product's crates were copied into the modules of one binary crate, where the compiler reports every unused public item.
What remains is used by tests or benchmarks. No dependency is unused.

## Caches and admission

There is still neither one cache budget nor one place that refuses.

| | where | mechanisms |
|---|---|---|
| caches | a node, by a setting | contents with their buffer pool; versions; index blocks; head ids |
| | a node, of a fixed size | open chains and open links, for each disk; principals; verdicts on chains |
| | the codec | windows and frames, for each chain; converted pieces, for the process |
| | a client | deltas and signatures; base copies; replaced files; the layout |
| admission | refuses a request | the server's budgets and backlog; the number of uploads; the job queues; the number of incoming changes |
| | delays work | the job queues; the throttle and duty cycle; scan memory; the transport's bytes; the delivery window; a client's permits |
| | skips speculative work | pushes; preloads |

Three merges were considered and not made, because each changes what is evicted and no benchmark machine was free to measure that:

- Versions into the content cache. Small, hot items would compete with parts of 1 MiB, and a documented setting would go.
- The codec's first-in, first-out cache into `quick_cache`.
- Open chains and links into the content cache. They are outside its budget today, so a node's memory grows with its disks.

## The Firefox test

The output of the one failure of `test_cluster_view_follows_paused_and_stopped_nodes_over_https` was lost. About 80 runs under load passed. One of
70 runs with random delays failed, and its paused node had logged a reload, which only SIGHUP causes. The kernel sends SIGHUP and SIGCONT to
a process group that becomes an orphan while a member is stopped. That happened when the shell that had started pytest ended, and a
small script confirmed it. The nodes now get sessions of their own. That this also caused the first failure is likely, but not proven.

The Rust tests' clusters have the same exposure. They stay in the test's group, since they would otherwise survive Ctrl-C.

## CI

| step of one run of 28 min 46 s | seconds |
|---|---|
| lint; build; second build with other features | 115; 128; 15 |
| Rust tests; acceptance; Python; format; benchmarks, faults and demo | 190; 335; 158; 30; about 200 |
| upgrade; other platforms | 195; 420 |

Most tests wait for clusters and leave the cores idle. So with at least eight cores, `.ci/run` builds once and then runs the lint, the upgrade test and the
other platforms beside `scripts/test`. No check was dropped. The sum of the longer branch suggests 18 minutes; the whole was not run. The
control flow was tested with stubs, on 32 and on 2 cores.

## Changes to tests since `2cda479`

No timeout, size limit or seed count was relaxed. These changes accept or exercise something different:

| commit | test | change | verdict |
|---|---|---|---|
| `4816038` | `file_over_2_gib_passes_a_slow_peer_in_256_mib` | None, but clients now compress a first version, so its sparse file took 24 MB instead of 2.2 GB. | Weakened. `dd873b3` restores the bytes and asserts them. |
| `4816038` | `gigabyte_upload_resumes_after_a_cut_at_95_percent` | It names a parent, to stay uncompressed. | Equal. `dd873b3` adds the compressed case. |
| `4816038` | `only_a_token_delta_is_forwarded_…` | After an altered prefix, four halves of the delta are pushed instead of three. | A looser figure for a rare case. |
| `4816038` | `a_saved_or_preloaded_head_is_read_from_memory_…` | A preload of plain links no longer caches the head. | A changed design. |
| `7531769` | `jobs_stay_within_the_memory_…` | The assertion on the memory of tokens went with that estimate. | Scans have their own budget and test. |
| `fdb7b32` | the independent check's text merges | A user resolves a conflict in 30% of the rounds instead of all, and saves with `--trust-parents`. A `resolve` that needs a chosen head may fail. | A lower rate, with a much stricter model. |
| `d4fe364` | `nodes_refuse_put_and_branch_over_the_lock_…` | Exit status 4 instead of 3 after a lost request. | A changed contract. |
| `e187791` | the simulation's lock checker | A release may find that a save has ended the lock already. | Needed by that feature. |
| `1f9aac1` | the simulation's workload | Two of 14 operations are new, so the others are drawn less often. `Locked` is checked where the change is sent. | Equal. |
| `3c1dad6` | the workspace model | One check skips a user whose killed save may still arrive, which is a new fault. A file may have two names only after a conflict was shown. Scenarios use seed 3, since seed 1 selects that fault. | Stricter on the whole. |
| `0f52742` | `syncs_share_one_delta_from_another_site` | It counts the request kind that replaced the old one. | Equal. |
| `ad94e63` | two tests of eviction | They became one, with both cases. | Equal. |

Other changed expectations are stricter: a purge with unconfirmed nodes, a sync to a partial tag and a copy of a purged file now fail.

## Left as it is

All were found by reading, and none was reproduced.

- `is_manual_merge` takes a file with any one line of the other head for a complete merge by hand.
- After a second restore with another token, the record of the first restore can revoke the token that finishes the second.
- A killed `put` that is run again and meets a lock exits with 4 until the lock is released.
- A cached encoding in a temporary file weighs at most 256 MiB, so the cache's budget does not bound those files by their size.
- `Node` has about 480 lines that only delegate. There are two implementations of varints, and four aliases of a storage key with a hash.
- About 12 public methods of the store and the codec exist only for tests.
