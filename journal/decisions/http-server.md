# The HTTP server

All figures are from a 32-core machine that other jobs kept at a load average of 55 to 190, with data
on tmpfs. Rates varied fourfold between runs, so only CPU per request is compared.

## The cost of a request

The budget is 150 µs of CPU for a read and 1 ms for a save, on all nodes together. The server is hyper
with one route table, which also generates the OpenAPI document and the metric labels. A router
framework was not built or measured; the table was needed for the document anyway.

`wrk`, 32 connections, 4 s, three sites of one node with 4 threads each, 30 KB of random bytes. Reads
were of 2,000 cached versions at their holder, so they show the server's floor and not the studio mix.
Saves were new files.

| allocator | GET, µs | PUT, µs on all nodes | peak MiB of a node |
|---|---|---|---|
| glibc | 45, 41, 41 | 1065, 828, 820 | 328, 341, 333 |
| mimalloc, alternating with the above | 41, 39, 47 | 570, 1092, 970 | 475, 460, 451 |
| glibc | 44, 46, 50 | 787, 864, 900 | 314, 320, 317 |
| mimalloc without huge pages, alternating with the above | 40, 45, 43 | 1430, 1203, 863 | 293, 357, 378 |

In a profile of reads, the kernel had 61% of the samples, hyper and the server crate 10%, and the
allocator 7%. That left nothing for a cache of verified tokens to gain, so every request checks its MAC.

I expected mimalloc to win. Its share of a save was 7% against glibc's 11%, but the kernel then spent
26% zeroing pages for it, and the node took a third more memory. No difference in total CPU stood out
from the noise, so the binary keeps the system allocator. A quiet machine may show a few percent.

## Admission

A request over a limit is refused at once. A semaphore was rejected on paper: it is fair, so one large
transfer at its head would hold up every small request. The budgets are atomic counters, and requests
over 1 MiB may not take the last quarter of the memory.

Fixed limits were not enough. With nine nodes confined to three cores and three times a load of 400
saves and 4,000 reads a second, no limit was reached: work queued in the scheduler until saves timed
out, and the cluster was still slow afterwards. Now each node measures how late a 20 ms timer fires,
and cuts its limit of short requests by a quarter, down to 64, while that exceeds 15 ms. Transfers are
exempt from the count, or 200 downloads would lock out every small request.

| `deltastore-bench overload`, in the order run | completed / reference | saves with 504 | save p99, s | the same afterwards |
|---|---|---|---|---|
| adaptive | 1.37 | 0 | 3.7 | 0.15 |
| fixed limits only | 0.83 | 1,043 | 10.4 | 4.3 |
| adaptive | 0.86 | 0 | 3.6 | 0.49 |

Other jobs shared those cores, and the reference load was below the peak, so the ratios are rough. A
refusal still took 0.5 to 1.4 s at p99, because it waits for the same saturated cores. The signal is
local: a node whose peers are saturated has only the fixed limits.

- hyper drops a handler when its client disconnects, which would stop a save between two steps.
  `half_close` keeps it running.
- Closing a socket with unread bytes resets it, and the client loses the refusal. The rest of a refused
  body is read and discarded for up to 5 s.
- A test found that the form decoder reads `?version=` as absent, so a script with an unset variable got
  the head in place of an error. Empty values are now refused.

## Large requests

One run each, two sites of one node, no content cache:

| request | result |
|---|---|
| a 1,000 MiB upload cut at 950 MiB | resumed at exactly 950 MiB; 6.9 s until durable; node peak 268 MiB |
| a change of 100,000 copies | 2.7 s and 2.8 s |
| a tag of 200,001 files | 1.1 s from the heads, 1.3 s from explicit entries, 0.11 s to read its 36 MB |

## Starting 300 nodes

`dev` with 3 sites of 100 nodes was not ready after 90 s. I suspected the catch-up protocol, but a
profile showed about 70% of all CPU in P-384 arithmetic: it was the default of both the certificate
generator and the TLS key exchange, and `ring` has no assembly for it. With P-256 certificates and
X25519, a start of 3 sites of 12 took 7.7 CPU seconds in place of 17.1 (development profile, one run
each).
