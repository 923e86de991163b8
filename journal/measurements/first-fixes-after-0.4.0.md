# Checks and cost of the first fixes after 0.4.0

## Cost

`deltastore-bench studio-day --wan-rtt-ms 80 --wan-mbit-s 1000 --files 60 --saves-per-s 10 --duration-s 45 --routing client --scratch /dev/shm`, on 32 idle cores.
The recording has eight versions of `generate-assets --seed 2 --scale 0.3` and of `--seed 3 --scale 0.004`. Three runs of each commit alternate.

| median (range) | 4838204f | 11088a1b |
|---|---|---|
| `save`, p50 ms | 129 (125 to 130) | 126 (126 to 127) |
| `save`, p99 of wait / limit | 1.22 (1.22 to 1.48) | 1.24 (1.23 to 1.26) |
| `sync`, p50 ms | 34 (32 to 38) | 33 (33 to 33) |
| `sync`, p99 of wait / limit | 1.03 (0.97 to 1.45) | 0.95 (0.88 to 0.95) |
| replayed saves, p99 ms | 174 (167 to 175) | 185 (181 to 186) |
| replayed reads, p99 ms | 7.0 (5.9 to 7.4) | 6.2 (5.8 to 6.8) |
| CPU s of the whole run | 291 (290 to 337) | 287 (284 to 287) |

Only the replayed saves' p99 is higher in every run, by 6%; the cause was not traced. The load is light, and tmpfs hides the added syncs. The space of retained encodings was not measured.
An attempt with `standard-load` gave no figure, because both commits exceeded a timeout of 300 s that was too short.

## Checks

- At cc4510cf, a release build passed 135 of the 148 scripts of 0.4.0's known bugs with their default triggers. The README lists the other 13.
  Two pass only because a message names the cause: a removed node keeps its bytes, and one that was removed as dead accepts revoked tokens.
- 9,000 new simulation seeds passed on the nodes' code of 11088a1b: 3,000 plain ones, 3,000 with branches, and 3,000 with the whole fault model.
- Model testers read the fixes and found 17 regressions. Those that stay are in the README. No tester saw the fixes of the regressions.
- One run of the independent check at 634860e5, at a load above 100, had 138,691 replies and no loss or wrong content. It reported 60 violations: 50 of parity's lag, 6 of [locks](../bugs/depot-log/cut-off-node-fails-locks.md), and 4 that the tester put down to the checker.
- `deltastore-bench faults` timed out once in a recovery at a load of 145, and passed in both runs on an idle machine.
- A browser test failed once, because it read the previous view. It now waits for its own.
- `test_erased_node_and_lost_disk_are_rebuilt_without_the_wan` failed in one of five runs: parity decoded 10,504,339 of a lost disk's 12,602,036 bytes. The cause was [a copy that was never handed off](../bugs/storage/cancelled-insert-is-never-handed-off.md).
- A test of the proxy failed once, because its write went to the second URL. By reading, the proxy suspected the first; the test now repeats until a write passes the link.
