# Rebuilding an erased site

**Problem.** An erased site was rebuilt at 149 Mbit/s of 200, and was ready only at the end. Each of its three replicas fetched the
whole catalog over the WAN, one request at a time, while the contents that those records named took most of the link. The goals are 160 Mbit/s,
at most 1.2 times the stored bytes, and service as soon as the catalog is in.

**The benchmark changed, and is harder.** It sends 20 probes a second from the time that the site is ready. Each checks a file's heads against
the surviving site and reads a version. The rate counts only the bytes toward the site; before, it included the site's own requests, a tenth of
the total. And it runs until `pending_replication` is 0, the audit included. So the rates here do not compare with the 149, which also counted
the catalog three times.

**Roofline.** 292,000 versions are 367 MB of content and about 195 MB of metadata on disk, and about 405 MB on the wire, 56 MB of them
the catalog. At the link's goodput of 192 Mbit/s that is 2.3 s until ready and 16.9 s in all; 160 Mbit/s allows 20.2 s.

## The catalog crosses once

| option | verdict |
|---|---|
| One replica catches up, and counts as a covering set for the others | Rejected on paper: one ready local replica is not a majority, and the rule would need a new proof. |
| A replica first copies from local replicas, ready or not, and then reconciles with its own covering set | Chosen. The first step only adds valid changes, so it proves nothing and can fail freely. |

No message was added. The covering set's summaries say how much is missing. The first replica of a partition goes to the WAN, and the others poll their
local peers until nothing has arrived for 1.5 s times their rank. So a replica that starts late follows whichever is ahead. The simulation passes with
the threshold of 32 changes and with 0.

## The catalog goes first

A replica names no contents to its site's followers while its copy lacks more than 100,000 changes. Separate four-core machines, 80 ms, one
run each:

| variant | ready, s | rebuilt, s | Mbit/s |
|---|---|---|---|
| contents wait for the whole catalog; repair on two threads with pauses | 6.2 | 30.3 | 107 |
| the same, repair unthrottled | 6.9 | 25.8 | 125 |
| the same, batches of 256 instead of up to 2,048 | 6.2 | 25.9 | 124 |
| the same, batches of up to 4,096 | 6.4 | 30.7 | 108 |
| contents do not wait, repair unthrottled | 11.9 | 19.9 | 160 |

The only run that reached 160 gave up the other goal. I kept the catalog first, with an overlap. The first row showed that a few probes
a second were enough to throttle repair, so the pause now follows the rate of requests; see `background-throttle.md`.

## The tail

The last five seconds used a tenth of the link: a file with 9,000 versions is inserted in order, and shared one of 8 lanes.

- **Wrong guess:** 32 lanes, with batches in proportion to each lane's backlog. A log of the batches showed that a long lane took as long
  for each content as a short one, because all lanes take turns at the same threads and connections. Behind an emulated link on a busy machine: 29.6,
  30.9 and 31.6 s.
- **Chosen:** 64 lanes, of which the 12 costliest fetch, and the next request is sent before a reply is inserted. In the same setup: 24.9 s, one run.

## Result

Separate eight-core machines, `a8c6ab9`:

| | ready, s | rebuilt, s | Mbit/s | WAN MB, both directions | p99 of heads; reads, ms |
|---|---|---|---|---|---|
| default, two runs | 11.4, 9.6 | 22.2, 23.1 | 148, 140 | 451, 447 | 11, 13; 430, 784 |
| overlap of 200,000 changes | 10.5 | 21.8 | 150 | 449 | 10; 228 |

No probe failed or differed. A read of a content that has not arrived crosses the full link, hence its p99. The old build at the erased
site was still receiving after 38 s on the same machines. That run's report was lost, because my script restarted the site before an earlier run had ended.

**The rate is a miss.** The traffic by second shows where the time goes:

- about 1 s for the start and the first comparisons;
- about 2 s in which the catalog alone uses half the link;
- 2 to 6 s at the end, in which one node is still fetching alone, at 60 to 130 Mbit/s. It was a different node in each run, so I take it for unequal
  shares of the nine TCP connections.

24 and 32 batches at a time, requests of 512 and 1,024 contents, and `limits_queue_delay = false` all ended after 22 s or more too.

I had taken the catalog's phase for processor-bound. A log of its transfers showed instead that each 22,000 changes waited 0.2 to 0.6 s for the next
comparison, and restarted the window. The node with the most partitions was therefore still copying when the others let contents in, which is probably why the site was ready
after 10 s and not 6. `d5a3b49` compares the next ranges during the transfer and keeps the window. **Its gain on a link is not measured.**

Not tried: a limit for each receiver, so that the nodes end together, and sending the stored deltas of a whole key, which would spare both sides an encoding.

## What a drain or an addition sends over the WAN

`membership-traffic` now sums the calls between sites by kind. Its first run disproved my expectation of no content: a drain had 3 KB of `ExportContents`. The new owner
asked the local holders in turn, the draining one handed the key over and dropped it meanwhile, and the owner went on to another site. It now looks
at its own store before it does. A test reproduces the race, and fails without that check.

Three runs since have 0 bytes in calls that can carry content. One of them, in KB:

| | catalog digests | slot digests | layouts and votes | terms and pings | framing, TLS and the rest | total |
|---|---|---|---|---|---|---|
| drain | 243 | 165 | 340 | 102 | 203 | 1,053 |
| addition | 265 | 289 | 211 | 110 | 217 | 1,092 |
