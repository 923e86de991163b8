# Independent review

The sixth review, by a reader who wrote none of the code. It covers what the [fifth](earlier-reviews.md#fifth-review) left of the changes
since `49ab8a7`, and the changes since `2cda479`.

## What was read

| | read | not read |
|---|---|---|
| `server`, `git-import`, the Python client | all that the fifth review left | |
| `cli` | most | |
| `cluster` | the executor, catalog reads, trees, status, log transfers, numbers, the disks' watchdog, pushes | repair, the rest of `disks` |
| `store` | locks, closed times, caches, incoming encodings, spools | replay |
| `client` | branches, polls, the transport, purges, caches, resumable uploads | failover |
| `workspace` | resolve, merges, pick, restore | undo, the scan, similarity |
| `delta`, `tokens` | chains, composition, inversion, edits, traces, layouts, scans, trials | token forms, the tokenizers |
| `runtime`, `model` | ordered reads; the types of reads, polls, purges and backups | the rest |
| `testkit`, the web page | the cluster and the scenarios; four scripts | the fault harness, `studio-day`, the other scripts |
| changes since `2cda479` | the product code of most, and every removed or changed line of a test | new tests |

## Wrong answers that were fixed

| finding | test |
|---|---|
| `diff A B --patch` failed as a whole if one of the versions was purged. | `a_patch_omits_only_the_purged_files` |
| `verify` of a mistyped prefix checked nothing and exited with 0. | `verify_fails_for_a_prefix_without_files` |
| A tag or a branch silently took the newest of two heads that differ only in their mode, which a workspace shows as a conflict. `model::has_conflict` is now the only definition. | `heads_that_differ_only_in_mode_stop_a_tag_and_a_branch` |
| `dev` could choose port 10080, which browsers refuse. | none |

## What was removed

| change | Rust lines |
|---|---|
| Three benchmarks of the store alone | -1,134 |
| Seven benchmark commands that `assets` and `studio-day` replaced. The comparisons with Subversion, Mercurial and Borg, and the start of a node with 50 TB, now run only at `2cda479`. | -860 |
| Six structs of a node's components became one table, and two methods had no caller. | -230 |
| The client and the workspace evict cached files with one function. | -34 |
| Fixes with their tests, shared limits and formats, three long functions split, and 75 constants of `delta` renamed to end in `_MAX` or `_MIN` | +77 |

That is 2,180 lines, nearly all of them benchmarks. Other work added more in the same time:

| Rust lines under `crates/` | `49ab8a7` | `2cda479` | `7495973` |
|---|---|---|---|
| product, with its unit tests | 72,150 | 87,648 | 90,445 |
| other tests, the simulation and benchmarks | 30,436 | 36,630 | 36,047 |
| all | 102,586 | 124,278 | 126,492 |

To find dead code, the product's crates were copied into the modules of one binary crate, where the compiler reports every unused public item.
What remains is used by tests or benchmarks. No dependency is unused.

## Caches and admission

There is still neither one cache budget nor one place that refuses.

| | where | mechanisms |
|---|---|---|
| caches | a node, by a setting | contents with their buffer pool; versions; index blocks; head ids |
| | a node, of a fixed size | open chains and open links, for each disk; principals; verdicts on chains |
| | the codec | windows and frames, for each chain; converted pieces, for the process |
| | a client | deltas and signatures; base copies; replaced files; the layout |
| admission | refuses a request | the server's budgets and backlog; the number of uploads; the job queues; the number of incoming changes |
| | delays work | the job queues; the throttle and duty cycle; scan memory; the transport's bytes; the delivery window; a client's permits |
| | skips speculative work | pushes; preloads |

Three merges were considered and not made, because each changes what is evicted and no benchmark machine was free to measure that:

- Versions into the content cache. Small, hot items would compete with parts of 1 MiB, and a documented setting would go.
- The codec's first-in, first-out cache into `quick_cache`.
- Open chains and links into the content cache. They are outside its budget today, so a node's memory grows with its disks.

## The Firefox test

The output of the one failure of `test_cluster_view_follows_paused_and_stopped_nodes_over_https` was lost. About 80 runs under load passed. One of
70 runs with random delays failed, and its paused node had logged a reload, which only SIGHUP causes. The kernel sends SIGHUP and SIGCONT to
a process group that becomes an orphan while a member is stopped. That happened when the shell that had started pytest ended, and a
small script confirmed it. The nodes now get sessions of their own. That this also caused the first failure is likely, but not proven.

The Rust tests' clusters have the same exposure. They stay in the test's group, since they would otherwise survive Ctrl-C.

## CI

| step of one run of 28 min 46 s | seconds |
|---|---|
| lint; build; second build with other features | 115; 128; 15 |
| Rust tests; acceptance; Python; format; benchmarks, faults and demo | 190; 335; 158; 30; about 200 |
| upgrade; other platforms | 195; 420 |

Most tests wait for clusters and leave the cores idle. So with at least eight cores, `.ci/run` builds once and then runs the lint, the upgrade test and the
other platforms beside `scripts/test`. No check was dropped. The sum of the longer branch suggests 18 minutes; the whole was not run. The
control flow was tested with stubs, on 32 and on 2 cores.

## Changes to tests since `2cda479`

No timeout, size limit or seed count was relaxed. These changes accept or exercise something different:

| commit | test | change | verdict |
|---|---|---|---|
| `4816038` | `file_over_2_gib_passes_a_slow_peer_in_256_mib` | None, but clients now compress a first version, so its sparse file took 24 MB instead of 2.2 GB. | Weakened. `dd873b3` restores the bytes and asserts them. |
| `4816038` | `gigabyte_upload_resumes_after_a_cut_at_95_percent` | It names a parent, to stay uncompressed. | Equal. `dd873b3` adds the compressed case. |
| `4816038` | `only_a_token_delta_is_forwarded_…` | After an altered prefix, four halves of the delta are pushed instead of three. | A looser figure for a rare case. |
| `4816038` | `a_saved_or_preloaded_head_is_read_from_memory_…` | A preload of plain links no longer caches the head. | A changed design. |
| `7531769` | `jobs_stay_within_the_memory_…` | The assertion on the memory of tokens went with that estimate. | Scans have their own budget and test. |
| `fdb7b32` | the independent check's text merges | A user resolves a conflict in 30% of the rounds instead of all, and saves with `--trust-parents`. A `resolve` that needs a chosen head may fail. | A lower rate, with a much stricter model. |
| `d4fe364` | `nodes_refuse_put_and_branch_over_the_lock_…` | Exit status 4 instead of 3 after a lost request. | A changed contract. |
| `e187791` | the simulation's lock checker | A release may find that a save has ended the lock already. | Needed by that feature. |
| `1f9aac1` | the simulation's workload | Two of 14 operations are new, so the others are drawn less often. `Locked` is checked where the change is sent. | Equal. |
| `3c1dad6` | the workspace model | One check skips a user whose killed save may still arrive, which is a new fault. A file may have two names only after a conflict was shown. Scenarios use seed 3, since seed 1 selects that fault. | Stricter on the whole. |
| `0f52742` | `syncs_share_one_delta_from_another_site` | It counts the request kind that replaced the old one. | Equal. |
| `ad94e63` | two tests of eviction | They became one, with both cases. | Equal. |

Other changed expectations are stricter: a purge with unconfirmed nodes, a sync to a partial tag and a copy of a purged file now fail.

## Left as it is

All were found by reading, and none was reproduced.

- `is_manual_merge` takes a file with any one line of the other head for a complete merge by hand.
- After a second restore with another token, the record of the first restore can revoke the token that finishes the second.
- A killed `put` that is run again and meets a lock exits with 4 until the lock is released.
- A cached encoding in a temporary file weighs at most 256 MiB, so the cache's budget does not bound those files by their size.
- `Node` has about 480 lines that only delegate. There are two implementations of varints, and four aliases of a storage key with a hash.
- About 12 public methods of the store and the codec exist only for tests.
