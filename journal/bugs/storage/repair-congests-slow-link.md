# The repair of a large site congested a slow link

- **Found by** the simulation, in 1 of 2,500 seeds with slow links.
- **Symptom.** Four nodes that fetched contents from one node at 0.8 Mbit/s received a quarter of its replies, and their repair did not end.
- **Cause.** The replies to all their workers shared the link, so most calls timed out partway, and the workers repeated them at once.
- **Fix.** After a timeout among slow transfers, a node runs one background fetch at a time from that peer.
- **Cost.** Repair from that peer stays serial until 30 s have passed without a slow transfer.
- **Test.** The scenario `large_site_repairs_its_contents_over_a_congested_link`.

## Short replies collapsed the link again and again

- **Found by** the same scenario, which failed once each request was three bytes longer.
- **Symptom.** No content arrived in the first 70 s, and 6 MB took 11 MB.
- **Cause.** A reply of one frame shows no progress, so its timeout did not count as congestion. The abandoned replies also delayed the probes until the peer was down, and the 30 s had passed when it answered again.
- **Fix.** Any timeout during a background fetch from another site counts, and the 30 s begin once the peer is no longer down. The scenario now takes 7.4 MB, and asserts a bound.
- **Cost.** After an outage that interrupts a fetch, repair from that peer starts serially.
- **Not fixed.** The fetches run in parallel until the first timeout, whose replies are wasted. The expected failure is `repair_over_a_congested_link_sends_each_content_once`.
  With one fetch at a time from the start, that test passes, so a slow start would suffice. None was built: the time of a reply does not tell a slow link from a cold disk, where a small window would delay every rebuild.
- **Measured** on processes, with 2 Mbit/s into a site and a queue of 100 ms. One node took 1.1 times the link's time for 15 MB. Three nodes took 1.1 to 1.6 times for files of 1 to 30 MB, and 2.2 to 2.7 times for files of 50 kB, with up to 2.9 times the bytes. This fix does not change the last figure.
