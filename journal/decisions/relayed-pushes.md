# A long push reaches the third site through the second

**Problem.** Under `studio-day`, first versions that were read at another site had a p99 of 2.3 to 3.2 times their limit. A [push goes to one site first](one-site-first.md), so the third site got a
version one transfer after the second. Its number arrives there about two round trips after the acknowledgement, and the reader then waited for the WAN: about 8 ms for each encoded MB, less 140 ms.

| option | why not |
|---|---|
| Serve the chunks of the push while it arrives | It overlaps only the LAN's transfer. The decoder needs the table at the end, and the WAN's time stays. |
| The third site pulls the rest from the second when it has a reader | It begins a round trip after the read, and at best halves the wait. |
| Always relay | A push that keeps up, such as a short one, would lose half a round trip, and with it the save's second chance. |
| Both senders always send, and each skips what the receiver has | The first window of each is sent twice, which is 8 MiB. |

Those were rejected on paper.

**It is not applied**; the code is `experiments/first-reads/relayed-pushes.patch`. The measured version sent 42% of a file twice in the simulation. Without the suspected rule, its own scenario fails with a lag of 765 ms against a bound of 640, for an unknown reason.

**Design.** When a secondary push is 4 MiB behind its primary, it stops, and the primary's chunks ask their receiver to pass the bytes on from that offset. The relay is a secondary push at that node, so it gives way to that site's own saves.
It uses the first sender's handle, and a receiver already ignores bytes that it has. So no agreement is needed: the sender probes the receiver's length, and resumes there if the primary fails, is suspected or is slow, if the length stands still for two of the
primary's chunk latencies, or if that long has passed since the primary ended. The third site rebuilds and hashes the content as before.

## Measured

`experiments/first-reads/measure.py`: development builds, 3 × 3 nodes, 80 ms and 1 Gbit/s, no other load on the cluster, a busy machine. Medians of three, in ms, one series of each build.
The sync starts when its site has the number; *later* is a clone when everything has arrived.

| | limit | third site: before | after | later: before; after | save: before; after |
|---|--:|--:|--:|---|---|
| zip | 115 | 173 | 83 | 88; 98 | 501; 472 |
| WAV | 108 | 181 | 108 | 98; 89 | 408; 407 |
| PNG | 93 | 128 | 75 | 83; 70 | 388; 364 |
| EXR | 164 | 146 | 132 | 135; 158 | 722; 662 |
| PSD | 255 | 537 | 223 | 215; 215 | 729; 716 |

A release build of the old code had 178, 160, 137, 386 and 487 at the third site, so the EXR's 146 above was luck. **The third site now reads as fast as later.** The p99 of `studio_day.py` was not measured again.

## Costs

- The second site's link carries the bytes that the first site's did. The sum is equal, unless the sender resumes: both then send the rest.
- If the second site is slow to store, the save waits for the third longer than before: by two chunk latencies, or until that node announces that it is slow.
- A site with a thin uplink relays slowly, and its link is used in vain until the sender has resumed and finished. Links of different rates were not measured.
- With four sites or more, only one secondary push is relayed.

**Wrong guesses.** The build that was measured also resumed at the first probe without an advance after the primary's end. In the simulation that sent 42% of a file twice, so the rule is gone.
I expected the simulated third site to follow within a round trip. That link shares its frames between all chunks in flight, so a whole window arrives at once, and the relay is one window behind.

**Tests.** `relayed_pushes.rs` in the scenarios. Five eighths of the random seeds relay every push.
