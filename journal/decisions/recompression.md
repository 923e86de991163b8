# Recompression beside saves

Recompression waited for 10 s without a save, which a studio's node never has. It now takes half a core while the node handles
under 64 requests and saves a second. The corpus needs 30 ms for each version, so that covers about 16 small saves a second on
each node. Its windows no longer use the thread pool of saves, where one at level 19 would hold a thread for half a second.

Real-size histories gain little now that frames are filtered, for several seconds each:

| `.tga` | `.dds` | `.wav` | `.glb` | `.unity` |
|---|---|---|---|---|
| 0% | 1% | 2% | 5% | 11% |

They would starve the small files. So above 4 MiB four frames are tried first, and must promise 1/24.

## Histories that the codec was not tuned on

`experiments/release-histories`: every file of 1 KiB to 4 MiB with at least four distinct versions in 10 to 12 releases of a
package. git's figure is its blobs after `repack -adf --depth=16 --window=50`. Nothing was changed after seeing these.

| package | full MB | git | as saved | recompressed | below git |
|---|--:|--:|--:|--:|--:|
| Django: source and translations | 101.8 | 9.15 | 8.12 | 7.20 | 21% |
| botocore: JSON | 308.8 | 10.91 | 7.72 | 6.28 | 42% |
| Pillow: shared libraries and source | 110.0 | 16.73 | 12.67 | 9.76 | 42% |
| Babel: pickled tables | 248.9 | 61.92 | 27.26 | 17.89 | 71% |
| the corpus, which it was tuned on | 379.0 | 48.37 | 42.47 | 36.38 | 25% |

These are no game assets, and hold few compressed files, on which neither side gains much.

## Making it pay for itself

On real-size files recompression took about a CPU-second for each version at each site, and saved 0.6%. It ran on 1.1 cores, because it paused
only while requests arrived and verified on the thread pool. Its sample was itself four frames of 128 KiB at level 19.

- A trial now has a price: 1/32 of the bytes that it would compress, plus 1/512 of the size, which is about 80 kB for a CPU-second. Up to 4 MiB the
  price is a quarter of that, since samples showed only about half of the real gain there, and a short encoding is not sampled at all.
- The sample is four slices of 16 KiB, compressed at both levels. A delta too short to reach the price is not sampled.
- Each content runs on one thread, and is followed by an equal pause.
- A content waits until its file has not been saved for 30 s, or for at most 10 minutes. The worker samples the log's end, so no record needs a
  time. This saves no CPU time; it moves the work out of an artist's burst of saves.

`experiments/background-work`, three nodes, one run each on a busy machine. CPU-seconds are of all nodes, for each save, first versions included.

| | recompression s | first rebuild s | cores a node, busiest 20 s | stored MB afterwards |
|---|--:|--:|--:|--:|
| 13 real-size files of another seed, 104 saves: 49ab8a7 | 4.9 (6.1 in a second run) | 0.71 | 1.13 | 343.0 |
| now | 0.04 | 0.38 | 0.06 | 345.5 |
| the corpus, 1,488 saves: 49ab8a7 | 0.134 | | 0.89 | 30.62 |
| now | 0.096 | 0.005 | 0.34 | 30.82 |

No real-size content reached the price, so the whole gain there is from the first two changes, which were not measured apart. The rebuild is cheaper
through the codec's changes, not these.

A run under a load average of 160 ended at 34.5 MB. I blamed the idle test for counting recompressed records as saves, which it does not. More
likely the starved nodes fell below the script's threshold of activity.

## Level 16

Under the standard load recompression took 10 to 30% of the nodes' CPU time. Each version of the corpus, encoded on one thread against its predecessor, by level:

| level | 3 | 8 | 12 | 15 | 16 | 19 |
|---|--:|--:|--:|--:|--:|--:|
| MB | 42.10 | 40.83 | 40.56 | 39.52 | 38.53 | 37.70 |
| CPU s | 2.3 | 3.9 | 7.3 | 15.6 | 22.0 | 43.0 |

From 8 to 16 a CPU-second saves 127 kB, and from 16 to 19 only 40, which is half of the price above. So the level is now 16: half the time, for 2.2% more bytes in small files.
I expected the waste to be in tiny deltas of large files. It is not: the 635 deltas under 1/64 of their size took 2% of the time.

A content above 4 MiB is now sampled only if an eighth of its encoding would reach the price, since no real-size history gained more than 11%. That skips every delta under 1/48 of its size.

## Small contents beside large ones

The standard load on an idle machine, 55 s, one run each. The first column was the machine's first run, so the differences are upper bounds:

| | default | no spare copies | no parity | no recompression |
|---|--:|--:|--:|--:|
| nodes' CPU ms for each saved MB; of that after the load | 18.7; 5.3 | 15.8; 4.8 | 15.9; 4.5 | 15.4; 3.2 |
| stored kB for each saved MB | 58.0 | 57.8 | 57.2 | 57.6 |
| peak of the nodes' directories, GiB | 36.2 | 22.2 | 27.5 | 36.0 |

The space that spare copies and parity had added is their own files, 9.3 and 8.6 GiB: every file of this load is in use, and a stripe of three nodes has two pieces. I had suspected preallocation and garbage.

Each trial's thread time and gain, logged at 0.3 of that load, for all nodes:

| contents | stored MB | saved MB | CPU s, of the run's 122 |
|---|--:|--:|--:|
| up to 4 MiB, stored in under 16 KiB | 1.4 | 0.2 | 0.8 |
| up to 4 MiB, longer | 35 | 3.4 | 23.8 |
| larger | 765 | 0 | 2.0 |

So each trial met its price, at 150 kB for a CPU-second, and yet a fifth of the nodes' time bought 0.5% of their space.

| option | verdict |
|---|---|
| off by default | A depot of source and text would grow by 13 to 52%. |
| a higher price | It has the same cost there, since the trials of a depot of small files are no more profitable. |
| skipping encodings under 1/16 of the store's mean | It would save less than half of the time, and costs a depot of small files too. |
| one site recompresses, and the others fetch its result | It saves two thirds, but each result crosses the WAN and is rebuilt again. |
| **Each large content lets a twelfth of its stored bytes of small ones be skipped** | Chosen. A store of small files is unchanged. At the best gain that we have seen, a third, any other grows by under 3%. |

On the idle machine, one run each, the nodes took 15.4 ms/MB in place of 17.1, and 3.4 of that after the load in place of 4.8. They stored 56.5 kB/MB against 56.8. The second build had other changes too, of reads and of the client.
The allowance is in memory, so after a restart small contents are recompressed until a large one has passed.

The rest of the time after the load is the deferred rebuild, about 3 ms/MB, which invariant 1 requires: 45% of its bytes start from a cold chain. No run contains a scrub of its own saves, which [rebuilds](one-rebuild.md) each new content
at its first holder from a cold chain. **The goal of 10 ms/MB is out of reach of background work:** the load itself takes 11 to 13.
