# A second local copy of recent content

**Removed in 0.3.0**; commit 49ab8a7 has it. See [dead-node.md](../measurements/dead-node.md#with-stored-downloads).

**Problem.** A site holds each content once. While its owner is down, its reads cross the WAN and the
fallback holder has no base for a delta.

**Built.** With `second_copy_retention_s`, the owner offers each saved content to its first fallback holder
in the background. No acknowledgement waits for it. Eviction is an ordinary handoff, so it needed no new
way to delete data.

**Measured** with `deltastore-bench node-failure --versions 2000 --rates 200:2000 --wan-rtt-ms 80`, 3 sites
of 3 nodes on one 8-core machine, one run each. The figure is the p99 of the worst second in ms; no run had
an error.

| | off | on (1 hour) |
|---|---|---|
| no failure: save / read p99 over the run | 111 / 6.0 | 112 / 7.1 |
| killed node: save / read | 146 / 89 | 118 / 5.4 |
| paused node: save / read | 223 / 98 | 133 / 85 |

The goal, the limit plus two round trips, is 290 ms for a save and 210 ms for a read. Both settings meet it.

- With the copy, a killed node's reads stay local, as expected.
- With a paused node they still crossed the WAN. I first blamed the restart of the killed node, which precedes
  the pause. The cause was the handoff after it: the fallback holder returned the saves that it had taken
  meanwhile, and dropped those keys whole, with their second copies. Those are the hottest keys. It now keeps
  a key until its retention ends.

At 2,500 : 25,000 on an idle 32-core machine, with the same WAN, one run each and no error:

| save / read, ms | off | on | on, with that fix |
|---|---|---|---|
| no failure: p99 over the run | 103 / 3.5 | 128 / 8.6 | 107 / 4.4 |
| killed node: worst second | 167 / 96 | 196 / 33 | 293 / 245 |
| paused node: worst second | 185 / 87 | 205 / 98 | 144 / 23 |

Both runs with the copy had a noisy host. The 293 / 245 ms come from a stall that began a second before the kill
and delayed the generator too; the read p99 of the five seconds after it was 4 to 17 ms. The last run had a
smaller history and cheaper saves. Without a WAN delay the copy changes little: the worst second had 20 / 4 ms
for a killed node and 35 / 14 ms for a paused one, against 22 to 30 / 4 to 5 and 32 to 36 / 6 to 7 in three runs without it.

**Decision: off.** The goal is met without it. It doubles the inserts of every save, which are half of the
server's CPU time, and stores a second snapshot of every recently edited file, against a storage budget in
which first copies already dominate. This workload has small files. With 2 GB files and a slow WAN a dead
node's reads cost minutes, and there it should be on; [dead-node.md](../measurements/dead-node.md) measures it on files of up to 100 MB.
