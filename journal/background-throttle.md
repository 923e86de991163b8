# Throttling repair and handoff

**Problem.** `deltastore-bench membership` at 500 saves/s and 5,000 reads/s on 8 cores showed p99s of 2 to 4.5 s,
100 to 385 times the undisturbed ones, while a node was removed or added. Network priority was the only thing that
kept background work behind saves, and on one site's LAN it does nothing. Eight fetch lanes and four handoffs on every
node competed for the processor on equal terms with requests.

**Changed**, both at once, so their gains were not measured apart:

- Background inserts and verifications of small contents run one at a time on a node, and pause for as long as they ran
  while saves arrive.
- A background batch no longer marks its small contents as arriving. A save of a child waited for the whole batch of
  up to 1,024; now the content may be fetched twice.

**Measured** with `membership --nodes-per-site 4 --versions 20000 --rates 200:2000` on an 8-core machine, tmpfs, one run
each. That is a fifth of the history and 40% of the load of the run above.

| p99 over the undisturbed one, save / read | before | after |
|---|---|---|
| remove | 2.4 / 4.2, in 2.1 s | 1.5 / 2.3, in 3.3 s |
| add | 5.5 / 11.0, in 2.3 s | 2.2 / 1.6, in 5.9 s |

It is still above the goal of 1.5. The sender's encoding, the catalog's catch-up and the scrubber do not go through this
throttle. A lower scheduling priority for all background threads would cover them, but they share the stores' locks with
requests, and I did not try it.

## Probes in a large site

With 102 nodes a site, three to a core, the audit after a start never finished. Each of a node's hundred long polls made it
ping that peer every 60 ms. The pings saturated the machines, so some replica was always suspected, and a pass over all logs
gave up on any suspected one. Probes now back off during a long call, background calls do not probe for 2.5 s, and a pass
skips only nodes that are down. The audit then finished within 46 s. The simulation has at most five nodes a site and no
processor time, so it could not have found this.
