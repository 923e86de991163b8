# Independent check

The product's own harnesses share its client, its types and its authors' assumptions. This check was
written from the documents alone, by models that had written none of the product: `tests/independent`
has its own HTTP client, delta encoder and checker. Its tests corrupt a correct record in 57 ways, and each must be
reported.

## The final run, on `1d53aac`

**None of the 20 checks found a violation in 1,013,071 requests and commands, which saved 125,281 versions.**
The run was made once. The checks were committed before it (`dd121ef`), and the fault record was complete before the audit.

### Method

Sites of 5, 4 and 3 two-core virtual machines, 80 ms apart, with TLS, were installed as `docs/operations.md` says.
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
- Before the freeze, two trials of 40 and 50 s on one machine, without faults, tested the new checks, and had no violation.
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
| A read route names nodes of the site, and only files that the token may read; a routed node returns the right bytes, and keeps the rights | API, security | `routes`, `contents`, `rights`, `invalid_requests` |
| A 503 `overloaded` has `Retry-After` and stores no version | API, operations | `errors`, `refusals` |
| A rebuilt site serves correct heads and reads while its content still arrives | operations | `heads`, `contents`, `lookups` |
| Installation, `node add`, `node remove`, `--dead`, a full disk, `site rebalance`, `site add`, `mark-lost` and `rejoin` work online | operations | done under load |

## Not checked

- The workspace commands, the Python client, the web page and the import. The Rust client only through `put` and `get`;
  `put` never ended with status 1.
- `at=`, conditional requests, racing tags, tags without entries, token expiry, the 5 s spread of a revocation,
  the stated limits, and that an aborted upload leaves no file.
- Failed `fsync`, unreadable sectors, a corrupt catalog or index, and wrong clocks. Lost, repeated and reordered packets only on `b85e3a1`.
- `overloaded` from `waiting_count` or the pending counts; only `save_count_max` and `scheduling_delay_ms` occurred.
- That routes relieve an owner, and that `site rebalance` reaches its 1.05.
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
   That is by design, so `docs/guarantees.md` was corrected, and the check's 4 s now count from that node's
   first 504 instead of from the outage. This is the only check that changed after a failure.
   The protocol's author reviewed the change: it is as strict about acknowledgements, which is promise 5, and
   looser about how soon 504 gives way to 503, for which the interface states no time.
4. **"507 only when three holders are full" was incomplete.** With a site's disks full, 82 saves got 504,
   and a large body gets 507 from the receiving node alone. `docs/operations.md` now says so, and also how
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
