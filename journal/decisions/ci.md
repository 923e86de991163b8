# CI as a graph of jobs

## Problem

`.ci/run` took 39 minutes on 32 cores, so most changes were merged without it. It ran the suites in series, and `cargo test` ran one binary at a time.
The work itself is about 190 CPU-minutes, which is 6 minutes of 32 cores. The goal was 15 minutes from a fresh clone, with every check and no changed timeout.

## Design

`scripts/jobs.mk` is the graph, and `scripts/run-job` is its shell: it logs and times each job, and prints a failed one's output.

- `build` has the machine first. The other builds (four releases, Windows, macOS, clippy) start at once with niceness 19, in target directories of their own.
- With 16 cores or more, all suites run together: 12 nextest threads, 12 acceptance and 10 scenario workers, 3 for each release, and 3 Wine servers of 3 tests each, per 32 cores.
  The Python suites and Wine keep their data in `/dev/shm`. The Rust tests and the fault harness stay on the disk, because some of them test the file system.
- With fewer, one suite runs at a time, on the disk, with the parallelism that it had before. The other builds still run beside it, and use the time in which it waits.

## Numbers

All runs shared the machine with other builds, at load averages of 25 to 370, so their wall times are upper bounds. CPU times omit the Wine servers.

A whole run from a fresh clone, at load averages of 25 to 110, passed in 530 s. The Debian packages, nextest and the crates' sources were already there.

| job | start, s | wall, s | CPU, s |
|---|--:|--:|--:|
| `build` | 0 | 179 | 3,396 |
| the four releases, in turn | 0 | 446 | 1,544 |
| `windows-build`, then `macos` | 0 | 317 | 954 |
| `rust-lint` | 0 | 303 | 664 |
| `rust` | 180 | 180 | 1,720 |
| `python` | 180 | 145 | 169 |
| `acceptance` | 180 | 121 | 535 |
| `scenarios` | 180 | 104 | 188 |
| `faults`, `format`, `benchmarks`, `doc` | 180 | up to 77 | 224 |
| the four upgrades | 241 to 446 | up to 156 | 684 |
| the three Wine shards | 258 | up to 270 | 1,381 |

Each change by itself, from earlier runs:

| change | before | after |
|---|--:|--:|
| Windows client with `opt-level` 0, and 1 for dependencies | 1,779 CPU-s | 696 CPU-s; its tests took 235 and 346 s before, 217 and 255 s after |
| `put` asks once for its other heads ([bug](../bugs/clients/put-requests-each-other-head.md)) | the slowest Wine test had not ended after 500 s | 119 s, at a lower load |
| clippy of the workspace without optimized macros and C libraries | about 890 CPU-s | 523 CPU-s, with the four experiments |

## What was rejected

Compiling the `deltastore` binary's crate for Windows, with one option changed:

| option | CPU-s |
|---|--:|
| `opt-level=1`, as the `dev` profile has it | 107 |
| `lto=off` | 90 |
| `codegen-units=4` | 97 |
| `opt-level=s` | 109 |
| `opt-level=0` | 19 |

Only level 0 matters. The main build (56 CPU-minutes, two thirds of its units' time in the project's own crates) keeps level 1, because the tests of real clusters have
timeouts, and the Rust tests already take 29 CPU-minutes. The releases' dependencies keep level 1 for the same reason.

A limit on `make --jobs` was the first design for small machines. With one job the builds do not overlap the waiting, and with two, two suites can share two cores.
A lock that only the tests take gives both.

## Contention

No existing test failed from load, even at a load average of 250. Reading the harnesses showed two port races: the upgrade tests and the login test closed a
socket before the node listened on its port, and the upgrade tests also left their ports free while their nodes were down. Both now hold a bound socket with
`SO_REUSEADDR`, as `deltastore dev` does.

## Wrong guesses

- Contention would expose timing assumptions. It exposed a quadratic number of requests instead, through the table of times.
- The tests would be the critical path. Compilation is 57% of the CPU time, and the path is the Windows build, then the longest Wine shard.

## Two cores

190 CPU-minutes are at least 95 minutes on two cores. A whole run there was not made.
Single jobs, pinned to two cores of the loaded machine with the builds in place, passed: `acceptance` in 364 s, `scenarios` in 126 s, `upgrade-0.3.0` in 444 s,
one Wine shard in 365 s, and `faults` in 252 s. `rust` was stopped before its end, without a failure.
