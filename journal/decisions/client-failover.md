# Client failover: probe the node, not the request

**Problem.** A killed node refuses connections, which is seen at once. A paused node accepts them and
says nothing, and a request cannot tell that from slow work: a save legitimately takes from 2 ms to
minutes. The goal is tens of milliseconds and no error.

**Options.**

- A fixed timeout has to exceed the slowest save. Not built.
- A hedge after a fixed delay duplicates every slow request, most of all under overload. Not built.
- Built: after 10 ms of silence, send `GET /healthz` on another connection. Hedge only if that is
  unanswered for 25 ms, plus a term for the transfer's size. A busy but live node answers the probe,
  so nothing is duplicated. The first attempt keeps running, so a false alarm costs load, not time.

Whole CLI processes on 3 sites of 3 nodes, with the failed node as the first of three URLs. Mean
(maximum) in ms over 20 runs; the 32-core machine had a load average near 30.

| first URL | `heads` | `get`, tiny file | `put`, 30 KiB, repeated key |
|---|---|---|---|
| healthy | 9.3 (11.5) | 14.0 (20.3) | 13.5 (18.3) |
| killed | 12.4 (21.1) | 14.5 (26.9) | 14.0 (20.2) |
| paused | 53.2 (94.2) | 51.3 (54.9) | 53.4 (62.4) |

On an idle machine, the median of `heads` was 5.4 to 6.3 ms healthy, 5.6 to 6.1 ms killed and 43 to
44 ms paused (three runs; worst single process 87 ms).

A process pays the 40 ms once: the node stays suspect until it answers a probe.

**What went wrong.**

- The first run of this measurement failed outright. It had one URL, that of the failed node, and a
  new process knows no other. `login` now stores all nodes of the site. With a single node in
  `DELTASTORE_URL` the limit remains.
- A test that flips one byte in transit showed that a small save returned `hash_mismatch` to the user,
  although the client had hashed the very buffer that it sent. It is now sent again.
- A test assumed that a restart of the pinned replica expires a listing's cursor. The listing went on
  with the same cursor; only an erased disk exercises the restart.

**Resuming after a cut.** Plain failover would move a 95% complete upload to a node that has none of
it. So an upload retries its own node, and the hedge covers the case that the node is really gone.
The delta is not stored for resumption: it is encoded again and the received bytes are skipped.

## The library's throughput

**Problem.** Through the library, one process saturated at 1,250 saves and 12,500 reads a second, half of
plain HTTP. I suspected the probes or a lock. It was neither: every read hashed its reply on a blocking
thread, and every save used two, so a profile was led by context switches and wake-ups. At 1,000 : 10,000
on a busy machine the generator took 2.4 cores and fell behind, against 1.3 with plain HTTP.

| idle machine, one run each | highest step that was held | at the next step |
|---|---|---|
| inputs up to 256 KiB are hashed inline | 2,500 : 25,000, save p99 29 ms | 3,500: one stall, and 8,192 requests in flight for the remaining 4 s |
| also the changes below, on a noisy host | | 3,500: read p99 10 to 31 ms for 4 s, then 336 ms |
| the same with cheaper nodes, `f4a22de` | 5,000 : 50,000, p99 52 and 19 ms | not run |

Plain HTTP had 36 and 9 ms at that last step, on 5.0 generator cores against 7.3. The benchmark hashes
each read a second time, to check the library.

A backlog fed itself in three ways. These were changed together, from reading the code:

- Each waiting request ran a 10 ms timer, which is 800,000 wake-ups a second for 8,192. The interval now
  grows with the wait. Requests share the time at which their node fell silent, so later ones are hedged
  with the first.
- Each waiting request opened a connection. Now 128 reads and 128 other requests await one node.
- `overloaded` was retried at once at the next node, which forwards to the same holder.

One read took 2.07 s while a node was added: the empty node counted as live as soon as it answered a probe,
even with 503, which I take to be the cause. Only a success now ends a suspicion. The slowest read of
three later runs took 54 ms.

## A holder that fails between staging and commit

The commit got `unavailable`, which the client retried for 15 s before it staged again. After a broken
connection it reported `outcome_unknown` and did not stage at all. Staging again on every `unavailable`
would repeat a large upload for unrelated causes, so there is a new code, `receipt_expired`. The node also
gave its specific error only if every holder said "absent", which a dead one never does.
