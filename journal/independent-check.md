# Independent check

The product's own harnesses share its client, its types and its authors' assumptions. This check was
written from the documents alone, by a model that had written none of the product: `tests/independent`
has its own HTTP client and checker. Its tests corrupt a correct record in 46 ways, and each must be
reported.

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
| Installation, `node add`, `node remove`, `--dead`, a full disk, `site rebalance`, `site add`, `mark-lost` and `rejoin` work online | operations | done under load |

## The run on `34318c2`

**17 of the 18 checks found no violation, `durability` among them. `errors` reported 56 requests without a reply,
each sent across a partition that separated the client from the node.** That is a mistake in this run's faults and
their record; see [the reports](#the-56-reports). A second model, which had written neither the product nor the
checker, did this run once. It changed no check.

The machines and settings were those of the run on `b85e3a1`, with the corrected client. The load lasted 440 s,
from empty disks. Then every version was read through each of the 14 remaining nodes, and verified at each of the
four sites. A disk fault began only after the nodes of the previous one had reported `ready` with nothing pending.

| fault | count |
|---|---|
| power loss, which drops unsynced writes | 4 of one node, 2 of all nodes |
| pause of 8 or 12 s | 2 |
| partition of 13 to 19 s | 2 isolated sites, 1 site that cannot send, 1 cut link |
| old disk; empty disk | 1 whole site each |
| corrupt content | 3 bytes in each of 5 files of 1 node |
| destroyed site | 1, while it was the others' only second site; marked lost, new machines, rejoined |
| membership | 2 nodes added, 1 drained, 1 removed as dead, 1 site of one node added |
| `site rebalance` | 1, followed within 2 s by a power loss |

Full disks, packet faults and the old or empty disk of a single node were not repeated.

| operation | count |
|---|---|
| requests and commands, with the audit | 256,711 |
| saves acknowledged; 503; 504; no reply | 27,382; 1,070; 84; 714 |
| acknowledged versions; those above 4 MiB | 40,160; 380 |
| large bodies cut or stalled; with a wrong hash; appends cut | 116; 42; 94 |
| answered reads of heads; contents; ranges | 64,651; 55,868; 7,843 |
| listings; feed states; tags; revocations | 4,721; 4,852; 600; 305 |
| `put`; `get --base`, all with exit status 0 | 842; 838 |
| `POST /v1/verify`, all answered with 200 | 432 |

The deepest chain that a node reported was 16.

### The 56 reports

The partitions included each site's client machine, but clients also send to nodes of other sites, and the fault
record did not list those nodes as `unresponsive`. In each of the 56 requests, the client and the node were on
opposite sides of a partition for at least 7.5 s. None has an HTTP status: 48 timed out, and 8 ended in a refused
connection. No request within a site, or outside a partition, was reported.

The fault record was written before the check, and was not amended. An author of the product, who is not independent,
compared the 56 requests with the recorded partitions and agrees. A later run should partition only the nodes.

## The run on `b85e3a1`

**17 of the 18 checks found no violation. `durability` reported 500, all from one request of the audit that got
no reply.** The evidence points to the checker's client, and none to the product; see [the finding](#finding).

### Method

Sites of 5, 4 and 4 two-core virtual machines, 80 ms apart, with TLS, so that each depot had nodes that were
no catalog replica. One node held no catalog, two had a content cache of 16 MiB, and one scrubbed every 15 s.
One more machine at each site ran a closed-loop client of 31 threads. The load lasted 880 s, from empty disks.
Then every version was read through each of the 14 remaining nodes, and verified at each of the four sites.
A disk fault began only after the nodes of the previous one had reported `ready` with nothing pending.

| fault | count |
|---|---|
| power loss, which drops unsynced writes | 9 of one node, 2 of all nodes |
| pause of 7 to 12 s | 4 |
| partition of 12 to 22 s | 3 isolated sites, 1 site that cannot send, 1 across all sites, 2 cut links |
| lost, repeated and reordered packets | 1 link, for 25 s |
| old disk | 1 node; 1 whole site, to a state before its rebalance |
| empty disk | 1 node; 1 whole site while another was isolated |
| full disk | 1 node, then its whole site |
| corrupt content | 3 bytes in each of 5 files of 1 node |
| destroyed site | 1, while it was the others' only second site; marked lost, new machines, rejoined |
| membership | 2 nodes added, 1 drained, 1 removed as dead, 1 site of one node added |
| `site rebalance` | 5, each followed within 4 s by a power loss, a pause or a partition |

### Results

| operation | count |
|---|---|
| requests and commands, with the audit | 559,740 |
| saves acknowledged; 503; 504; 507; no reply | 60,324; 2,551; 299; 11; 1,306 |
| acknowledged versions; those above 4 MiB | 88,119; 834 |
| large bodies cut or stalled; with a wrong hash; appends cut | 329; 108; 197 |
| answered reads of heads; contents; ranges | 143,589; 124,892; 18,417 |
| listings; feed states; tags; revocations | 10,921; 10,093; 1,269; 644 |
| ids under a foreign path, in reads; as parents | 1,350; 1,350 |
| `put`; `get --base` | 1,782; 1,778 |

The deepest chain that a node reported was 16. Every `put` ended with status 0, so the checks of statuses 1 and 4
had no case. One `get` failed, and left its file unchanged.

Before this run, two trials of 75 s on one machine and one of 60 s on these machines tested the checker and the
fault scripts with earlier builds. They had no violation.

### Finding

One of the 968 `POST /v1/verify` requests, with 500 versions for site `b`, failed with `RemoteDisconnected`.
The audit does not retry, so `durability` reported that the site had not rebuilt those versions.

- The failure took 1.3 ms, less than a round trip, so the connection was already closed.
- The client keys its connections by thread id, which Python reuses. The thread that had audited that node had
  ended 179 s earlier, and a node closes an idle connection after 120 s, as documented.
- All four nodes of the site had returned the 500 contents with the right hashes.
- Sent once more by itself, about four minutes later, the request got 200, and the site rebuilt all 500 with the right
  hashes. That reply is a diagnosis, and is not part of the checked record.

A second model read the record, and agrees that the client was wrong. It confirmed the times and the hashes, and
found that the node answered two other `verify` requests that were in progress at that moment. The record has no
thread ids, so the reuse of the connection is inferred. The client now keeps its connections in thread-local
storage. It still does not retry, and no check changed.

Another author had added `receipt_expired` to the accepted 503 codes. The second model found the check as strict as
the API's table of errors: the reply still needs `Retry-After` and must arrive in time, and `refusals` still forbids
a version. As for every code, the check does not test which endpoint returns it, or why. It occurred once in each
of the two runs, for a save during a power loss at its site.

## Not checked

- The workspace commands, the Python client, the web page and the import. The Rust client only through `put` and `get`.
- `at=`, conditional requests, racing tags, tags without entries, token expiry, the 5 s spread of a revocation,
  the stated limits, and that an aborted upload leaves no file.
- Failed `fsync`, unreadable sectors, a corrupt catalog or index, and wrong clocks.
- Overload: the load rarely reached an admission limit. That `site rebalance` reaches its 1.05.
- Two-site clusters, the systemd unit and the kernel settings; nodes were started directly, as the service's user.
- Single replicas: heads and logs come from a quorum, so convergence is checked for each node's answers.
- Performance and capacity figures.

## Earlier runs, up to `2917547`

These had the first 14 checks, and predate streamed uploads and `site rebalance`.

Three sites of three one-core virtual machines, 80 ms apart, with TLS, were installed from one topology
file as `docs/operations.md` says. One more machine at each site ran a closed-loop client of 27 threads,
and two of these also ran the nodes that joined. All clients edit the same files, unevenly, and merge each
other's heads. Files are up to 8 KiB, and a few are 4 to 6 MB. After an unknown outcome a client repeats
the save through any site. Afterwards every version is read through every remaining node.

The faults of the last run, in 580 s:

| fault | count |
|---|---|
| power loss, which drops unsynced writes | 7 of one node, 2 of all original nodes |
| pause of 6 or 12 s | 2 |
| partition of 12 to 18 s | 2 isolated sites, 1 site that cannot send, 1 across all sites, 2 cut links |
| old disk | 1 node; 1 whole site |
| empty disk | 1 node; 1 whole site while another was isolated |
| full disk | 1 node, then its whole site |
| destroyed site | 1, while it was the others' only second site; marked lost, new machines, rejoined |
| membership | 2 nodes added, 1 drained, 1 removed as dead |

### Results

| run | commit | requests | saves acknowledged; 503; 504; 507; no reply | versions | violations |
|---|---|---|---|---|---|
| 1: 520 s, stopped early to study finding 1 | before the fix | 338,578 | 38,364; 1,924; 259; 160; 787 | 57,337 | none, but see below |
| 2: 300 s, one partition, power losses and membership; development build | the fix | 232,173 | 26,572; 1,604; 20; 0; 519 | 39,989 | none |
| 3: 580 s, from empty disks | `2917547` | 390,449 | 45,814; 1,672; 283; 184; 721 | 68,537 | **none** |

A paged log or listing counts as one request, and saves count attempts. Run 3 also had 110,754
answered reads of heads, 88,816 of contents, 15,508 of ranges, 8,838 listings, 6,137 feed states, 1,027 tags
and 502 revocations. The deepest chain that a node reported was 15. Status samples show that each site's
disk fault had ended before the next began.

Not a violation, but slow: with a node draining and another just added, site `a` had work pending for about
90 s and saved at little over half its usual rate. The new node shared one saturated core with the client;
the cause was not isolated.

### Findings

1. **An empty site took about four minutes to catch up on 47,500 versions** (run 1; fixed in `05564ee`,
   whose message understates the count). Reconciliation fetched late time ranges before earlier ones
   that were still being split, so those changes lacked ancestors. The ancestors then came in breadth-
   first order, which is not topological across merges, and each misplaced one cost a WAN round trip.
   Ranges are now listed in order, and ancestors are sorted. In run 3 the same step took 34 s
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

A wrong guess of the checker's own: run 1 reported 19 requests without an answer in 10 s. All were in flight
to a node at the moment that it lost power, which closes no connection. The fault record had omitted power
losses, and now lists those moments.
