# Independent review

Two readers who wrote none of the code checked it in turn against the design's invariants, the style rules and the
documentation of what it depends on. The [second review](#second-review) read what the first had left.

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
| An unacknowledged save could end as a version without content, in seven ways. | [disk-fault-end.md](disk-fault-end.md) | `scenarios/repair.rs` |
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
  does not start. Treating it as damage would let a passing error truncate a log.
- A `put` that is killed after its commit has stored no idempotency key, so running it again makes a second head.
- A file's history stores all its heads at each version, so thousands of unmerged heads of one file take quadratic space.
- `get_loss_count` and a few other methods of the store and the codec are used only by tests.
