# The repair of a large site congested a slow link

- **Found by** the simulation, in 1 of 2,500 seeds with slow links.
- **Symptom.** Four nodes that fetched contents from one node at 0.8 Mbit/s received a quarter of its replies, and their repair did not end.
- **Cause.** The replies to all their workers shared the link, so most calls timed out partway, and the workers repeated them at once.
- **Fix.** After a timeout among slow transfers, a node runs one background fetch at a time from that peer.
- **Cost.** Repair from that peer stays serial until 30 s have passed without a slow transfer.
- **Test.** The scenario `large_site_repairs_its_contents_over_a_congested_link`.
