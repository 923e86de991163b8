# A sync connects to its recent owners during its poll

**Problem.** At full size, connections were 37 of a typical sync's 94 ms. Its serial round trips in the site, with HTTPS:

| command | TCP and TLS | poll and quorum | second TCP and TLS | first chunk | sum |
|---|--:|--:|--:|--:|--:|
| `status --remote`, a sync of nothing | 2 | 2 | | | 4 |
| a sync of up to 2 MiB of edited files | 2 | 2 | | 1, and a hop | 5 to 6 |
| a larger one, before | 2 | 2 | 2 | 1 | 7 |
| now, if it has recently used that owner | 2 | 2 | beside the poll | 1 | 5 |

| option | why not |
|---|---|
| Connect to every node | It always hits, but with twelve nodes it doubles the site's handshakes. A node that sheds requests limits those, so they would displace real ones. |
| The first chunk through the poll's node | It saves one round trip less a second transfer, and loads the catalog's replicas. |
| An early reply that names the owners | It saves only the quorum's round trip, and hyper's server sends no 103. |

Those were rejected on paper.

**Decision.** A workspace keeps a storage key for each of the last four owners that it has downloaded from, and `sync` connects to those when it starts. It does not if its last such download is half an hour old, or if the round trip is under 1 ms.
So an idle poller and a fast LAN pay nothing, and a sync wastes at most four handshakes.

**Measured** with `experiments/read-round-trips/measure.py --slow-nodes none --saves-per-s 20 --rounds 9`: development builds, a round trip of 20 ms, 54 syncs in a cell, alternately. Median and p90 in ms:

| | poll | 1 MB | 4 MB |
|---|---|---|---|
| before | 98, 104; 93, 98 | 149, 167; 145, 195 | 188, 204; 181, 194 |
| after | 95, 102; 95, 100 | 147, 162; 148, 159 | 140, 156; 141, 156 |

That is the two round trips. Each user there edits three such files, so nearly every guess is right; with many files on twelve nodes it is a third, plus whatever repeats. That rate was not measured.

**What stands in the way.** The first four round trips, of which only a process that keeps its connection removes two. A clone has no hint.
