# Independent review

A reader who wrote none of the code checked it against the design's invariants, the style rules and the documentation of
what it depends on.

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
- `NodeStatus` and `StatusReply` repeat 20 fields. One is the wire format between nodes, and the other the public document.
- Many methods are a bare verb on a typed receiver (`log.sync`, `index.scan`), as is usual in Rust. No Rust file exceeds 500 lines.
