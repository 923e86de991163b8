# A review of tests that were changed or failed at random

A model that had written none of these tests compared each with its earlier form. The machine had 32 cores and a load average of 75 to 140.

## Changed tests

| commit | change | verdict |
|---|---|---|
| 20990e4c | `save_histories` saves four files at a time. | As strict. The versions, assertions and timeouts are the same, and no assertion concerns the set-up's concurrency. |
| caf136f0 | `slow_owner.rs` expects a handoff while the owner is slow. | As strict. No handoff in the first 10 s is still required. The dropped condition was the bug, and the return of saves now has a bound. |
| e23fdd22 | The simulation's `read_batch` reads a damaged chunk again. | As strict as the protocol, whose client does the same. It needs a failed checksum and an unfinished corruption, and both calls of `record_corruption` lie within a marked fault. Other chunks are checked more than before. |
| 024cfa09 | The system test of `cluster upgrade` retries for 120 s, through one node. | Restored earlier, by `test_no_save_fails_or_is_lost_with_the_default_retries`: default retries and discovery, from three sites. |
| cd8a1f46 | The independent check accepts a proxy's 504. | Weaker, but equal to the manual: a proxy answers 504 to any write without a reply. The only forbidden write is a save, which must never become a version, and nodes are still checked for both rules. A window of 3 s for each node behind a proxy would cover nearly a whole isolation. |
| c7595ec6 | Its audit waits 120 s, and a closed handshake counts as available. | As strict as the manual. `check_errors` still limits every failure to 10 s, and a closed handshake is a documented form of `overloaded`, which was accepted. |
| 3a55abc0 | Its audit repeats a broken `verify`. | **Restored.** `check_errors` reports any request of the audit without a reply. |
| c1bb3820 | It only counted a false refusal as stale. | **Restored** as `check_stale_refusals`. |
| 911cc95e | The random histories always passed `--trust-parents`. | **Restored**, also in `graphs.py` and `imports.py`. |
| 7724fc89, 629f1291 | `run` paused 15 and then 25 s between large saves. | **Restored** to 5 s, which was not run here. The reason was memory: 25 s took 5.7 GB on nine nodes. `run` now takes `--large-pause-s`. |
| 7724fc89 | A branch of a denied file was exempt from availability. | **Restored** for every fault that leaves all sites up. |
| af28d021 | Backlog seeds scrub every 15 s instead of 30. | As strict: the checker is the same, and other seeds scrub every 3 to 9 s. A node that gains a fifth volume can still exceed the wait, which would be a false failure. |
| 4928ad63 | `has_true_time` accepts a raised time of a retried save. | Weaker, but equal to the guarantees, and only where the previous number or a closed time explains it. |
| ea554c9a | Any scripted delta could get `hash_mismatch`. | **Restored.** `retry_save` hid that code; now only the scenario with a wrong delta accepts it. |
| 4928ad63 | The tree test allows a page for each repeated request. | As strict without a repetition, and it now has three nodes and compares times. |
| 05a53ff3 | `busy_depot.rs` allowed 15 comparisons. | **Restored** to 10. Its six seeds have 1 to 4. |
| c56c2a35 | `round_trips.rs` doubled its bound and its delay. | As strict: both bounds equal the least duration of two round trips. |

`--trust-parents` remains only where a user restores earlier bytes, which is the known issue of reversals: an undone line in `graphs.py` and `merges.py`, and the edits of `project_model.py`, whose lines and binary files return to earlier values.
No save was refused as stale in over 150 random histories, nor in two runs of the independent check with 19,718 versions. The product's check is unchanged, so it misses no more stale edits.
Both runs failed only `check_parity`: after an erasure or rollback, the lag at that site was up to 163 s.

## Changed tests since 76a75753

Another model, which had also written none of them, read these changes. It ran the Python tests only.

| test | change | verdict |
|---|---|---|
| `test_later_branches.py` | Rewritten for a fix that was then undone. | It equals its earlier form again. |
| `test_branch_that_its_failed_node_never_created_maps_no_denial` | It is no expected failure, and waits for the denial to end. | As strict as the manual, which gives no time. A new test shows that a real branch keeps its mapping. |
| `test_lock_on_a_denied_path_blocks_no_other_release` | The holder releases that lock too. | Stricter, and another user gets 403. But no test reaches `drop_denied_releases` any more. |
| `test_waiting_request_returns_nothing_of_a_branch_that_is_created_meanwhile` | It repeats an empty reply after a full wait. | As strict: any change in a reply fails it, as does a request that outlasts the branch without 403. |
| `test_offline_rm_keeps_the_only_copy_of_a_lost_version` | It repeats a command that took over 3 s. | **Corrected.** The loop had no bound, so a lookup that never ends would have hung the test. It now has ten attempts. |
| `release_fails_during_site_outage` | Site c stopped after the save, behind a cut link to a1. | **Restored**, with `checks_predecessors = false`. The set-up needed a1 to lead, but a slow node is demoted. With another leader and 3 s before the stop, it failed. |
| four tests in `workspace::numbers` | Their cluster has that setting. | As strict. The assertions are the same, and a site that fails after a save's search gives the same state. |
| `blocked_changes.rs` | The leader's search is blocked until site c is cut off. | As strict. Both expected failures remain, and the earlier set-up is now a test of the refusal. |
| `changes_with_many_absent_predecessors_are_numbered_soon` | It blocks the leader's searches instead of site c. | As strict for its subject: the same 38,400 ids in the same 20 s. Site c no longer catches up in that time. |
| `largest_requests_of_two_users_leave_memory_for_the_retry_of_a_large_change` | It replaces an expected failure. | **Weaker**: that demanded the first attempt, and this one the third. It adds users who keep replacing their requests. The manual promises only the retry, and two 503s remain. |
| `callers_share_only_a_result_that_began_after_them` | Waiters share a failure too. | As strict for the new rule. Each error now names its run, so none is older than its caller. |
| `add_node_during_blocked_move` | Its precondition accepts a ready learner. | As strict: a joiner with enough space becomes a ready replica, and fails it. |
| `lost_records_take_the_numbers_that_no_intact_one_explains` | The end is a pair of bounds. | As strict, with the same results. |
| `a_stale_edit_over_an_undo_is_refused_with_conflict_markers_or_without_the_cache` | It removes `unsaved/`. | As strict, since the text has moved there. |
| the workspace model's check of undone lines | A file with several names is exempt only if one of them lacks the line. | Stricter. The split of `cluster.rs` changes no check. |
| the scenarios of imported lines | They use `check_git_merges`. | Stricter: a refusal fails them, and they compare contents with git's. `imported_branch_cannot_be_merged` keeps both directions. The new one about submodules accepts a refusal. |
| `save_skips_edited_unshelved_file` | It follows the command that a refusal names. | Stricter: every file must be stored. |
| `tests/independent`, `busy_depot.rs`, `confirmations.rs`, `retry_save`, the random histories | The restorations above. | Stricter. No check or exemption was loosened. |
| the simulation's client | It runs each request with `RequestTimer`, as the server does. | As strict: the checker's timeout is the same. |
| the scenarios with a wrong clock | They use `create_clock_wrapper`. | As strict, with the same offsets. |
| expected failures that became tests | Only their marks were removed. | Stricter. The one in `test_git_import.py` passes with 0.3.0. |
| `ageing_benchmark.py` | After its first run, each limit was multiplied by the growth of one lookup. | **Corrected.** Linear lookups would have raised every limit tenfold, so that factor is now at most 3, which changes no verdict. See [what it excuses](ageing.md). |
| the same | Each sample waits for earlier erasures. | As strict for requests. No row bounds the erasure itself. |

At a load average of over 100, the new system tests that looked racy passed six times each, and the new scenarios and tests of upgrades and of the web page that were run passed three times.
Two new tests have a weakness. `test_rm_keeps_the_last_copy_of_a_lost_content_that_no_node_has_noticed` is an expected failure that is not strict, so it never fails.
`test_unread_replies_of_one_token_take_a_bounded_share_of_the_memory` must end within the 60 s after which a proxy drops an unread reply.

## Tests that failed at random

| symptom | cause | change |
|---|---|---|
| `save` found a closed file open for writing. | One thread wrote while another started a process, which held the descriptor until its `exec`. With 24 such threads and no deltastore, a lease was refused 381 times in 2,174; with the write in a child process, never in 2,930. | The upgrade test and the independent check's workspaces had the same pattern, and now write through `dd`. |
| Two traffic tests counted too many bytes. | A stall of the machine. One cause was reproduced, and the other is [still inferred](../bugs/requests/traffic-tests-fail-during-stalls.md). | None. `slow_request_causes_at_most_one_probe_in_10_ms` bounds the probes. |
| `deltastore-bench faults` and the independent check time out in a recovery. | `pending_replication` includes the unfinished deliveries and handoffs of current saves, so it is never 0 while the load exceeds the capacity. CI's command failed with 0.7 cores for all its processes: every node, also at intact sites, had 6 to 25 pending and at most 3 missing contents. It passed with 2 cores. | None. The count would have to separate repairs from new work. |
| A scenario's set-up failed with `sem_open: File exists`. | A killed process under libfaketime leaves a semaphore with its id, and the program `faketime` fails when it gets that id. | No scenario runs that program. |
| `test_offline_rm_keeps_the_only_copy_of_a_lost_version` failed once, for `sync`. | Probably a lookup of over 3 s, which by design leaves the warning to the next command. Pausing the other site for 7 s fails that case alone. The output was not kept, and 460 runs on few cores did not repeat it. | The test repeats a command that took that long and settled nothing. Other tests of retained files have the same dependency. |

The fix that [seed 2130](../bugs/storage/late-failing-fetch-misses-review.md) found now has a test.

## Suites on few cores

| suite | build | cores | workers | failures |
|---|---|--:|--:|---|
| `tests/system`, `python/tests` | release | 4 | 8 | none |
| `tests/system` | development | 2 | 10 | none |
| `tests/system`, without `branches` and `blender` | development | 1 | 12 | four |
| `python/tests` | development | 1 | 6 | none |
| `tests/scenarios` | development | 3 | 10 | the semaphore |
| the same, with that fixed | development | 1 | 10 | none |
| `tests/upgrade`, from 0.4.0 | development | 2 | 10 | none |
| `tests/upgrade`, from 0.3.1 | development | 1 | 8 | none |

Of those four, `test_waiting_request_returns_nothing_of_a_branch_that_is_created_meanwhile` was wrong: it needed a command to end within the 8 s that a request can wait. It now repeats a request that has waited that long and is empty, while the command runs.
The others are unchanged, and ran out of CPU time: a change of 4,000 entries got its 503 (`test_large_tree_from_shared_subtrees_equals_its_clone`), a read of 9 MiB had no reply within 15 s (`test_erased_node_and_lost_disk_are_rebuilt_without_the_wan`), and Blender's render took over 300 s.

Other programs used the same cores. All data was in memory, so these runs say nothing about a slow disk.

## The batch checker beside damaged spare copies

A model that did not write 47a903b1 read it. It is as strict for what the product promises: only a chunk that fails its own checksums is read again, and that result is checked as before. The excuse never ends for a node whose spare copies were damaged, and only seed 500009100087 shows it.
