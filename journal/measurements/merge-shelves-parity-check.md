# An independent check of merges, shelves, spare copies and parity

A model that had written none of the product used the features of `dd95bd8f..4f8d505a` on real processes. It began with the manual, and read the source to choose cases.
All runs shared 32 cores at a load average of 80 to 190, so they say nothing about speed.

## Faults under load

| run | commit | faults | record | result |
|---|---|---|---|---|
| `tests/independent`, 3×4 nodes, links cut by nftables | about `b25c615b` | 4 | 64,451 replies, 8,247 versions | no violation |
| the same | parity, before it landed | 4 | 101,352 replies, 13,630 versions | no violation; [one recovery timed out](#timeouts) |
| the same | `4f8d505a` | 7 | 105,293 replies, 14,868 versions | [one late reply](#timeouts) |
| `deltastore-bench faults --seed 701` | about `b25c615b` | 4 | not checked | [a recovery timed out](#timeouts) |
| the same seed | `f489cc76` | 20 | 12,603 saves, 72,353 reads | no violation; 51 errors after more than 10 s |
| `--seed 702` | `4f8d505a` | 20 | 14,454 saves, 82,156 reads | no violation |
| one busy depot | `cd58ae9d`, `4f8d505a` | 62 | 19,611 changes, 7,841 listings, 2,529 syncs | no violation |

The three independent runs together killed, paused and erased nodes, erased sites, cut links inside a site, and cut off one site that had a dead node. Each ended with a search of all data files for purged bytes.
In the busy depot, 14 writers saved pairs of files. Each paged listing and each `sync` had to show whole pairs, and every change that its site had acknowledged or shown before it began.

## Directed runs

| subject | method | result |
|---|---|---|
| Promise 4, owner dead before the save | Save 19 deltas, with and without spare copies of their bases; cut the site off at once; clone there. | 152 of 152 files are equal. |
| Promise 4, owner dead after the save | Kill a node, cut its site off, and read there. | 288 of 288 reads succeed. After another node's restart, 2 of 32 get 503; after a purge of the heads, 20 of 64 earlier versions do. A restart removes spare copies, and a purge seems to. No read is wrong. |
| Damaged spare copies | Overwrite and truncate them, kill an owner, save on them, erase the owner. | 1,920 reads, all equal. |
| Purge | Search content, spare and parity files, with one node paused during the purge. | No purged byte remains. |
| Full volumes | Save until 507, with and without spare copies and parity. | 615 and 617 files fit. |
| Parity | Erase a site and one node at each other site: after further saves, a purge, a kill of all nodes, or again during the rebuild. | 12 rounds with 3 to 5 nodes a site lose nothing. |
| Batches | Save edits of up to 700 small files during a fault, erase the origin site at once, and clone. | 10 of 10 trees are equal. |
| Real-size histories | Save and sync 7 versions of 8 formats at two sites, sync back, shelve and clone. | 96 of 96 files are equal. |
| Lost contents | 11 commands in workspaces that have the last copy. | Each keeps it. |
| Kills | `ptrace` kills the command before its Nth call that changes a file, on random renames, swaps, links and modes. The result of a repetition must equal that of an uninterrupted run. | About 1,700 kills of `merge`, `merge --abort`, its `save`, `switch`, `unshelve`, `sync --shelf` and `sync` lose no work. See the findings. |

## Findings

| severity | finding | state |
|---|---|---|
| loss | The first fix of the omitted painting, two rows below, wrote a painted image over a newer file: another program's unsaved work, or a colleague's synced version. | fixed: the add-on writes no image, and refuses while one is unsaved |
| wrong answer | `unshelve` gave the copy `Dir/Hero.txt` its folded path, which `save` then stored. | fixed |
| wrong answer | Blender's Save Version omitted UDIM tiles, frames of sequences and painted images, and reported success. | fixed |
| medium | Save Version overwrote what `unshelve` had written under the open scene. | fixed |
| medium | A killed `merge --abort` forgot the merge and kept its files. | fixed |
| medium | A killed `unshelve` with a rename could not be repeated. | fixed, except for a [known issue](../../README.md#known-issues) |
| low | A killed `merge` kept a change of case; `--dry-run` ignored locks; `resolve` accepted markers; `show -p` failed for a denied source; `--loaded` failed after `switch`. | fixed |
| low | `save PATH` silently repaired nothing if the lost version was no head. | It warns. |
| low | `parity_lag_ms` stayed at the uptime, up to 437 s, under saves and purges. | The author fixed two causes; this was not checked again. |
| low | A `revert` of a merge's only written file ends the merge, and so drops a conflict that was resolved by hand. No edit is lost. | by design |

## Timeouts

- Twice a `ready` node's `pending_replication` was not seen at 0 within 120 or 150 s of an erasure at its site or another, while the load continued. It ended at 42 and 14. In the independent run it reached 0 once most of the load had stopped.
  The count includes work in flight, and on the starved machine it was rarely 0 at any node. No run compared that with `dd95bd8f`. The second run of seed 701 had a later commit and a larger share of the processors.
- The loser of a race for a tag got its correct 409 after 10.6 s, during which a paused node of another site resumed. The limit is 10 s.

## Changed tests

| test | change | judgement |
|---|---|---|
| the simulation's `has_true_time` | A retried save may have a raised time from its first attempt on. | Weaker, but it now equals the documented rule. |
| `listing_includes_a_change_that_is_restamped_during_the_repair` | It lists all depots instead of one. | Weaker: the new path for one partition no longer met this restamp. A second test now covers it. |
| `large_tree_shares_its_pages…` | Exactly 2 built pages became 2 plus the repeated requests. | Weaker only if a request is repeated. |
| the simulation's `dead_node` | The bounds of two and three round trips left with forwarding. | With a spare copy the bound is one. Without one, no test bounds them. |
| `tests/system/branches/histories.py` | It saves edits with `--trust-parents`, and accepts a refusal at a reused path or after conflicting bases. | Weaker than its first version; a wrong tree still fails. |
| the simulation's seeds | Parity's interval is 1, 2 or 4 s. | No seed has the default, or none. |

Tests that set `spare_bytes_max` or `parity_interval_s` to 0 keep their assertions. `round_trips` still rejects two round trips.

## Not covered

Power loss and failed `fsync`, TLS, separate machines, Windows and macOS, upgrades, backups of shelves, mounts, proxies, the web page and the Python client.
Merges and shelves ran without faults of nodes. Purged bytes were searched for as they are, and not derived from parity by XOR.
