# Transport between nodes

**Problem.** A save should take one WAN round trip, also on a connection that has been idle and beside a
2 GB transfer, and a site makes over 100,000 small calls a second.

The figures are from `experiments/wan-transports` and its predecessor, on a shared 32-core machine (load average
3 to 8 unless stated).

## WAN

The kernel had no netem, so `emulate_wan.py` plays the link in user space: 200 Mbit/s, 80 ms, a 160 ms queue.
"Idle" is 20 calls of 100 KB at 5/s after 12 s of silence. "Beside bulk" is 100 calls of 30 KB while eight 1 MiB calls
are always in flight. One run a row unless a range is given.

| algorithm | padding | delay limit | loss | idle p50 / max, ms | beside bulk p50 / max, ms | bulk Mbit/s |
|---|---|---|---|---|---|---|
| Cubic | no | no | 0 | 99 / 292 | 130 / 139 | 183 |
| BBR | no | no | 0 | 108 / 295 | 127 / 137 | 179 |
| BBR | yes | no | 0 | 91 / 91-97 | 121-122 / 126-137 | 179-180 |
| Cubic | yes | yes | 0 | 99 / 289 | 102 / 124 | 181 |
| **BBR** | **yes** | **yes** | 0 | 91 / 91 | 86 / 109 (two runs) | 179-180 |
| Cubic | no | no | 1% | 291 / 2,000 | 203 / 1,000 | under 1 |
| BBR | yes | no | 1% | 171-175 / 265-270 | 175-180 / 381-452 | 112-114 |
| **BBR** | **yes** | **yes** | 1% | 168 / 257 | 170 / 999 | 119 |

- Wrong guess: that BBR alone defeats slow start. It does not restart after idle, but a connection that has carried only
  probes has never left its initial window, so the first 100 KB took 295 ms. 512 KiB of padding, once, makes it 91 ms.
  Padding does nothing for Cubic, which forgets its window when idle.
- Wrong guess: that BBR keeps the bottleneck queue empty. It held 40 ms there, 1.5x the quiet latency. Capping
  `SO_MAX_PACING_RATE` from the kernel's round-trip samples removes 35 ms at the median and costs no throughput.
  It was not measured with jitter or competing traffic; the floor of half the peak rate bounds the harm.
- With 1% loss a 100 KB message (70 packets) loses a packet every second time and takes another round trip. Only
  forward error correction or duplicate sends would remove that; neither is built. The 999 ms outlier is unexplained:
  the delay limit does not act on interactive connections.

## TCP against QUIC

`experiments/wan-transports/run` at `1592991`, on the same emulated link with an MTU of 1,500, at a load average of 13
to 25. QUIC is quinn 0.11 behind the same `Network` trait: one connection, a stream for each call, stream priorities,
and the same 512 KiB of padding. Latencies are p50 / p90 / max in ms, of 50 calls of 100 KB, 7 of each larger size and
100 beside bulk. A call was given up after 10 s.

| no loss | TCP BBR (chosen) | TCP Cubic | QUIC BBR | QUIC Cubic |
|---|---|---|---|---|
| 100 KB after idle | 91 / 92 / 101 | 99 / 101 / 289 | 86 / 94 / 113 | 107 / 111 / 112 |
| 1 MB after idle | 122 / 128 / 189 | 487 / 490 / 574 | 123 / 124 / 125 | 165 / 201 / 283 |
| 3 MB after idle | 207 / 208 / 896 | 488 / 497 / 858 | 210 / 213 / 215 | 210 / 217 / 257 |
| 30 KB beside bulk | **92 / 111 / 135** | 135 / 149 / 211 | 212 / 283 / 484 | 188 / 235 / 246 |
| bulk Mbit/s; cores of both ends | 176; 0.18 | 181; 0.18 | 186; 0.56 | 187; 0.56 |

| 1% loss | TCP BBR (chosen) | TCP Cubic | QUIC BBR | QUIC Cubic |
|---|---|---|---|---|
| 100 KB after idle | 191 / 239 / 267 | 4,943 / given up | **162 / 169 / 181** | given up |
| 1 MB after idle | 630 / 801 / 950 | given up | **197 / 202 / 204** | given up |
| 3 MB after idle | 287 / 348 / 1,133 | given up | 293 / 337 / 348 | given up |
| 30 KB beside bulk | 172 / 258 / 688 | 202 / 289 / 763 | 201 / 368 / 408 | 227 / 277 / 333 |
| bulk Mbit/s | 123 | under 1 | **187** | under 1 |

| loopback, CPU of both ends | TCP | QUIC |
|---|---|---|
| 200 B, 256 in flight | 175,000 calls/s, 12 µs each | 61,000 calls/s, 32 µs each |
| 256 KiB, 32 in flight | 965 MB/s, 2.5 CPU s per GB | 354 MB/s, 5.9 CPU s per GB |

**TCP with BBR stays.** A small save beside a large one is the daily case, and there QUIC is at 2.3 times TCP's latency.
Stream priorities do not help, probably because the queue is at the bottleneck, and quinn has no setting like the pacing
limit that keeps it short. QUIC also takes 2.4 to 2.8 times the CPU, which the calls inside a site cannot afford, so it
would be a second transport.

- Wrong guess, from the project's baseline: that quinn's BBR closes its connection. With a stream window of 4 MiB it
  never did in four runs, and on a lossy link it is the best of the four. For a WAN with steady loss it is worth building.
- With 1% loss, a send buffer of 32 MiB instead of 4 raised TCP's bulk from 117 to 143 Mbit/s (delay limit off).
- Three other runs agree, except in TCP's bulk rate without loss: 180, 168 at a load of 150, and 103 at 350, where the
  starved emulator added jitter and the delay limit fell to its floor. QUIC kept 168 there.

## Saves of 0.25 to 10 MB

These change the connection's state faster than the tables above show. Figures are from separate machines whose
emulated link has a short queue and an MTU of 60,000, for incompressible first versions, median of 6 to 12.

| | first 500 KB save | 1 MB (limit 174) | 3 MB (limit 262) |
|---|---|---|---|
| bulk connection from 256 KiB; the delay limit always acts | 356 ms | 158 | 277 |
| up to 2 MiB interactive; the delay limit only after 12 round trips | 167 | 159 | 415, later 720 |
| up to 1 MiB interactive; after a loss, at most 1.25 times the peak rate | | 199 | 370 |

The first row had one cap for the site and the others one for each node, and in the last the hosts were noisy: a 1 KB
save took 103 ms instead of 94. So the rows compare only roughly.

- The first save over 256 KiB paid for the bulk connection's handshake and slow start, and again after 300 s of idleness.
  On the emulator, the first 1 MB took 764 ms there and takes 189 ms on the interactive connection. Bulk connections between
  sites now stay open. The price: with 1% loss, later 1 MB messages take 630 ms instead of 235.
- The delay limit held bulk connections at 15 to 45 Mbit/s between short transfers. Without it, most were at 60 or more,
  but BBR then stays in start-up and sends each burst at 2.9 times the link's rate. A fifth of the bytes were
  retransmitted, which is the 720 ms. With the peak-rate limit, 1.6% were.
- Failure: that limit first followed any loss. With random loss it held a new connection near its initial rate, and one
  1 MB message took 7.6 s. It now needs a queue as well, and allows 1 MB a round trip. That form was measured only on the
  emulator above, whose queue does not overflow.

## BBR's round-trip probe

On separate machines, the median save of 1.5 MB rose from 141 to 184 ms over four runs on one cluster. The guess was that BBR leaves its
start-up on a connection with short bursts, and then paces at the rate of those bursts. **That was wrong**: it never happened in two minutes on
the emulator, and 503 of 510 sampled connections of a later cluster were still in start-up. The rise is unexplained.

The test showed another stall. Every 10 s BBR limits a busy connection to four packets for 200 ms. A script sent one connection's
messages over the emulator: 88% of 1.2 KB, 8% of 10 KB, and 4% of 80 to 600 KB. It restarted BBR at most every 160 ms, by
selecting Reno and then BBR, which keeps the window. Each cell is the p99 of the small messages in ms, in eight periods of 15 s.

| | as before | with restarts |
|---|---|---|
| 100 messages/s, MTU 1,500 | 86, 133, 84, 148, 155, 123, 159, 91 | 85, 93, 94, 84, 91, 81, 103, 82 |
| 20 messages/s, MTU 1,500 | 81 to 88, and once 119 | 81 to 82 |
| 100 messages/s, MTU 60,000 | 81 to 114 | 81 to 109 |

So I built it (`restarts_bbr`): once a second, below 2 MB/s, and not during loss recovery. It was on by default for twenty minutes, because 8 sites showed no
harm; there the first of seven deliveries counts. **With three sites it is a loss.** Separate machines, MTU 60,000, the same seeds, one run each, p99 of saves in ms:

| saves/s for each machine | 8 | 10 | 12 | 14 | 16 |
|---|---|---|---|---|---|
| 3 machines a site, off / on | 112 / 117 | 118 / 136 | 119 / 134 | 123 / 152 | 126 / 141 |
| 12, off / on | 115 / 119 | 119 / 127 | 125 / 136 | 133 / 134 | 131 / 139 |

The medians are equal, and saves over 100 KB are slower. The cause was not found. It is now off. It was not measured with loss.

## Write coalescing

The writer sends whatever is queued when it runs. Yielding to the scheduler first makes larger batches. Calls/s of
200 B on loopback, both ends on four threads, three alternating runs:

| concurrent calls | write at once (chosen) | yield first |
|---|---|---|
| 1 | 40,500-44,000 | 15,900-18,000 |
| 16 | 86,500-94,500 | 108,500-115,500 |
| 256 | 219,800-244,700 | 194,500-285,000 |

Yielding gains a quarter at moderate concurrency and costs a lone call 35 µs on every hop, so it was removed. Calls of
1 MiB move 2,030-2,220 MiB/s over four connections.

## Handshakes

rcgen's default key and rustls's first key exchange with ring are both P-384, which ring computes without assembly. A
300-node cluster on one machine was not ready after 90 s, with about 70% of its CPU there. Keys are now P-256 and the exchange
is X25519.

## The delay limit with real-size files

One separate machine at each of two sites, 80 ms and 200 Mbit/s apart, MTU 60,000, at "Split Node into components that own their state".
One client saved first versions of seven real files of 11 to 49 MB in series, 21 in all. Another ran `run studio --rates 25:1` for 20 s
beside it. Four seeds, with `limits_queue_delay` alternately on and off.

| ms | on | off |
|---|---|---|
| large save, mean | 1,055, 1,062, 1,040, 1,029 | 1,154, 1,128, 1,171, 1,213 |
| small save, p50 | 117, 119, 119, 119 | 117, 104, 102, 100 |
| small save, p90 | 138, 139, 152, 144 | 177, 156, 161, 209 |
| small save, p99 | 260, 285, 289, 268 | 338, 322, 283, 358 |

**It stays.** Large saves take 10% less time, which I had not expected, and the p90 of small ones is lower in every pair. Their median is
about 15 ms worse. `restarts_bbr`, which was off, is removed.
