# Independent check of branches, one rebuild, access rules and mounts

A model that wrote none of the code ran these checks on real processes. No run lost an acknowledged version or returned wrong bytes, and no denied file leaked.
The machine had 32 cores, a load average of 15 to 320, and its data on tmpfs, so no time here is a benchmark. Power loss and cut links were not tested.
*Early* is an optimized build from shortly before cfe554e1. All other builds are of the `dev` profile.

## Promises under faults

Each cluster had 3 × 3 nodes and 80 ms between sites. Nodes and whole sites were killed, paused and erased, and all nodes were killed at once.
The workspaces of `tests/independent` edited a compressed Blender file of 11 MB, a DDS of 11 MB and a ZIP of 32 MB. Its branch crosses depots, so the models below cover inherited branches.

| tool | commit | faults | replies | acknowledged versions | reports |
|---|---|--:|--:|--:|---|
| `tests/independent` | early | 7 | 68,434 | 6,263 | 1 (a) |
| `tests/independent` | 80f82e79 | 14 | 141,815 | 18,457 | none |
| `tests/independent` | 8cb800d7 | 10 | 121,576 | 15,467 | 2 (b) |

- (a) One 504 came after 12.0 s in place of 10 s, at a load average of about 250. It saved a finished upload of over 4 MB while one site caught up and another was paused. The checker omits the second that the guarantees add for each 4 MiB of a parent.
- (b) The checker is wrong. `save` refused a suspected stale edit with status 3, and the load took that for a stored save. The next save had the right parents. The suspicion was false, and why the same bytes passed after a `sync` was not found. The checker is not fixed.

`deltastore-bench faults --seed 90417 --duration-s 200 --saves-per-s 60 --wan-rtt-ms 80` ran three times with the same limits:

| commit | load average | result |
|---|--:|---|
| b113170b | 300 | Failed in the first fault, a rollback. The nodes were ready after 28 s, but `pending_replication` was not 0 within 120 s. Saves took about 3 s. |
| early | 220 | Failed in the sixth fault, a lost site. After 120 s one node lacked 596 contents, and was fetching 114 a second. |
| 80f82e79 | 15 to 60 at the start | Passed: 20 faults of all ten kinds, 23,953 acknowledged saves, 134,362 reads, no violation and no late error. |

Both failures look like a lack of CPU time; the last release was not run under that load to confirm it. Neither reached the read-back.

## Features against oracles

| check | commit | amount | result |
|---|---|---|---|
| Real edits of 6 to 11 MB on branches, mostly with a local node down. One site is erased right after each acknowledgement. | early, 3598083b | 143 versions, 715 reads | equal |
| Saves, renames, branches of branches, tags, clones and pinned syncs against dictionaries, under faults | b113170b, 8cb800d7 | 1,108 saves, 74 branches, 458 killed commands, 2,475 trees | equal |
| `diff --to-prefix` against the same dictionaries | 8cb800d7 | 1,025 differences | equal |
| `undo`, `cherry-pick` and `restore` against a merge by file id | 3598083b, 8cb800d7 | 1,896 commands | 16 other results with status 0, 15 successes that the oracle calls a conflict, and 38 refusals that it does not; see finding 9 |
| Changes of up to 9,000 files in a tree of 54,044, with killed saves, clones and syncs, under faults | 80f82e79 | 77 changes, 205 killed commands, 457 trees | equal |
| Locks, purge, racing saves and creations, backup and restore on branches | about b1f908de | 12 races, 27 restored trees | as documented |
| A cluster and 12 workspaces of 0.3.1, with conflicts and unsaved renames; the first commands are killed | about b1f908de, 3598083b | 6,000 files each | equal |
| A mount with updates, concurrent readers, failing nodes, a cache of 3 MB and a denial | about b1f908de, 8cb800d7 | 496 updates, 41 faults, 356 trees | equal; finding 4 |
| Denied files through branches, copies, tags, pages and delta bases, with three kinds of token; also through a warm proxy | 3598083b, 14c7ee10 | 8,982 requests each | no leak |

The oracle of merges follows the product in two rules: of two different renames the picked one wins, and the rename of a deleted file is dropped. Neither gives a conflict.

## Findings

| | severity | finding | state at 14c7ee10 |
|--:|---|---|---|
| 1 | medium | `branch create` into a directory with a submit policy passed all its rules. | fixed |
| 2 | low | A branch of copies could not meet a message pattern, since it had no `-m`. | fixed |
| 3 | low | A refused `branch create` kept its mapping of denials, which hid later files. | fixed |
| 4 | medium | The mount panicked at the first read of an open file whose directory an update had emptied. | fixed |
| 5 | medium | Picking a rename moved an unrelated file that had the old path. | fixed |
| 6 | low | After a `restore` of a directory, undoing a rename did nothing. | fixed |
| 7 | medium | After 410 `content_lost`, `sync` and `rm` replace what may be the last copy with status 0, and `save PATH` repairs nothing. Workspaces look for lost contents only after a damaged restore. This is beyond the fault model, but the error's text and the changelog promise otherwise. | open |
| 9 | medium | If the source of two branches renames a file between their creations, a pick from one into the other misses that file, although its id is equal. A deletion or rename is dropped with status 0. An edit conflicts, or is merged into another file at the old path. | open |

Finding 9 was reduced from one of the 16 results; the others were not traced.

## Second reading of changed tests

Findings 8 and 10 are these weaker checks. No other was found in the changes to integration tests and checkers from 772793d5 to 8cb800d7; of unit tests, only the names of removed ones were checked.

- `delta_reaches_two_other_sites_in_two_round_trips` bounded every save. Since 3529ac40 it bounds the fastest of three.
- After failing seeds, 8cb800d7 lets `check_file_ids` accept a new id for a second rename. It also no longer notices a file that takes another file's id.
- Since 80f82e79 the tests of trees ignore the times of heads, and count built pages at one node, so nothing there shows that a site builds a page once.
- The simulation accepts `hash_mismatch` for any scripted delta, also a correct one, unless its scenario checks the result.

The mount's test of revocation waits 5 s, which is the documented lifetime of a prefetch. That is sound, since a slower machine only waits longer. It does not cover files that were read before, which the manual exempts.
