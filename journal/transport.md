# Transport between nodes

**Problem.** A save should take one WAN round trip, also on a connection that has been idle and beside a
2 GB transfer, and a site makes over 100,000 small calls a second.

QUIC was not built: in the project's baseline measurements quinn lost its connection with BBR and was as slow as
TCP with Cubic at 1% loss. All figures below are from `crates/runtime/examples/measure_transport.rs` on a shared
32-core machine (load average 3 to 8).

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
