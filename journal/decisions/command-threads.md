# Two runtime threads for a workspace command

**Problem.** In traces of the standard load, the slowest small syncs waited 1 to 12 ms for each request, and 30 to 60 ms in their own process, about half of that before `main` or after the command.
Their cores were busy with other commands. A sync of one small edit started nine threads, and each must get a core to start, and again to exit.

**Measured** with one release build whose number of workers came from a variable: a sync of a one-byte edit of 20 kB and a `status --remote`, in rotation, 80 times each, on eight cores beside 16 busy loops.
Cells are the ms of wall time as median, p90 and mean of the slowest 5%, and then the CPU time. One series.

| workers | `sync` | `status --remote` | `sync` without the loops: median |
|--:|---|---|--:|
| 8, as before | 53, 67, 81; 16.3 | 46, 60, 70; 13.6 | 18.4 |
| 4 | 46, 57, 69; 14.4 | 37, 44, 51; 11.9 | 16.6 |
| **2** | 43, 53, 64; 14.0 | 34, 44, 67; 10.6 | 16.1 |
| 1 | 39, 49, 58; 12.7 | 33, 43, 53; 9.6 | 17.8 |

Clones and syncs of the zip, the WAV and the FBX were no slower with two workers. A clone of 30,000 small files and 300 MB took 1.60, 1.65 and 1.52 s with two, against 1.65, 1.41 and 1.49 with eight.

**Decision.** Two for the workspace commands, and eight for `clone`, imports and the rest. One was a little faster, but a worker also decompresses chunks, and probes and timers would wait for that.
The cost is that a `sync` or a `save` encrypts on two cores. HTTPS on a link above 10 Gbit/s was not measured.

## What stands in the way of large syncs

They are bound by the client's cores. Means of nine steps forward on eight free cores and tmpfs, as ms of wall time and of user + system time:

| | limit | as built | without the content cache | jemalloc's `thp:always` |
|---|--:|---|---|---|
| zip, 32 MB | 115 | 76; 45 + 118 | 68; 42 + 87 | 71; 51 + 100 |
| WAV, 30 MB | 110 | 62; 25 + 83 | 58; 22 + 69 | 57; 21 + 87 |
| FBX, 28 MB | 106 | 97; 211 + 104 | 93; 192 + 91 | 101; 203 + 93 |
| Unity scene, 23 MB | 97 | 45; 22 + 66 | 39; 24 + 46 | 45; 24 + 59 |

- **The cache's copy is 4 to 8 ms**, and a tenth to a fifth of the CPU time. Without it, the next save downloads a signature, and its check for stale edits a whole version. It stays.
- **Huge pages** halve the faults and gain no time.
- **The two hashes** are 16% of the WAV's profile and 6% of the FBX's. That of the replaced file is what catches a write without a timestamp, so it stays next to the rename.
- The FBX alone takes 0.9 of its limit, and a third of its profile converts deflate streams. Any other command on those cores puts it above 1.
- A sync that deletes a large file hashes and frees it before it downloads: 140 to 160 ms in two traces, which the limit does not count. And one forward step of 1.8 MB in four files waited 43 ms for a delta that its node had to compute. Neither was changed.
