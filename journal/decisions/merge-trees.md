# One merge of trees

`sync`, `undo`, `cherry-pick`, `restore` and `resolve` each reconstruct renames from hashes and paths, each in its own way, and 58 of 355 bug entries
mention a rename. Versions now have a `file_id`, so one pure function can decide for all of them: `merge_trees(base, ours, theirs)` in
`crates/workspace/src/plan`. `undo`, `cherry-pick` and `restore` run on it. `sync`, `revert` and `resolve` do not; [Commands](#commands) says why.

## The model

A `Tree` maps a `FileId` to a `TreePath`, a content and a mode. A `TreePath` carries its folded `PathKey`. The merge has three passes.

1. **Each file.** Its location, content and mode merge independently, each to `Merged::Resolved` or `Merged::Conflict { base, ours, theirs }`.
   The location is the directory's key with the file's own spelling, so a case-only rename of a file is a rename, and one of its directory is not.
   A deletion against any change is a `DeletionConflict`. If both sides changed a file and it is a link in only some trees, it has no base: else
   one side's text could become the other's link target.
2. **Each directory.** Its name merges three ways, and only present files determine it. If the chosen side spells it in several ways, as versions can, each file keeps its own.
3. **All paths.** `SamePath` and `FileAndDirectory` are found in the result alone, so chains and swaps of renames need no code. A conflicted file claims every path
   that it could get, so choosing a side for it never causes a new collision.

A text merge is deferred: it is a conflict of `content`, which the caller replaces with `Resolved`. So the caller fetches all texts concurrently, and decides what is lockable.

A file that is equal in all three trees may be omitted. Each resulting key is one side's, and that side also holds the omitted file, so the two cannot collide.
This needs real trees. Where `base` and `theirs` are only the files of one change, the caller must add to `ours` each file at, above or below a path of `theirs`,
and for each directory of such a path one file that spells it.

## Options

Only the last row was measured.

| question | chosen | rejected, and why |
|---|---|---|
| key of a tree | file id | path, as in git and jj: renames must then be inferred, which is the present cause of bugs |
| form of a conflict | three values for each property | jj's list of any number of terms: it lets a conflict be stored and merged again, and we store heads instead; several heads are a fold of two-sided merges |
| a conflicted file | stays, and claims its paths | left out of the result: a chain `a` to `b`, `c` to `a` could overwrite a conflicted `a` |
| text | deferred as a value | a callback: it brings I/O and `async` into the planner |
| a new file in a directory that the other side renamed | stays where it was added | git's inference of directory renames: a guess |
| two new files with one path and equal bytes | `SamePath` | dropping one id, as a merge by path does: only the command knows whether it may |
| directories | once for each distinct directory or run of siblings | a hash lookup for each component of each path: 5.6 to 7.2 s for a million files, against 3.0 to 5.5 s |

## Evidence

`crates/workspace/tests/merge_trees` checks six laws on 20,000 random triples each: identity, symmetry, idempotence, that omitting unchanged files changes nothing,
that no change is dropped, and that exactly the colliding files are reported. Symmetry has one exception: below a directory whose spelling conflicts, a file may have ours.
The random trees spell each directory in one way; mixed spellings have one example only.

On 300 random histories, `git merge-tree` 2.47 has a conflict in the same ones, and the same tree in all others. Those histories avoid what git cannot see (reused paths,
similar files, case), have one commit on each side, and turn its directory renames off. Two bugs planted together, a deletion that beats a rename and a collision that lists only
its first descendant, failed four tests.

`examples/measure_merge_trees.rs` edits every file on one side and renames it on the other. These are six runs on one thread, at `opt-level = 1`, with a load average above 100 on 32 cores.
A release build was not measured.

| differing files | time |
|--:|--:|
| 100 | 0.05 to 0.2 ms |
| 10,000 | 16 to 29 ms |
| 1,000,000 | 3.0 to 5.5 s |

That is far from the memory's limit. It was not profiled; the likely costs are two string allocations for each path, lookups in place of a merge join, and sorting by string.

## Commands

A command pairs the differing files of two saved trees (`pair_files`), finds the working file of each, and calls `merge_into_workspace`. That loads the files at, above and below each
new path, merges, fetches the texts, applies the policy, and writes each path once. `plan_merge` is the same without the writes, for a dry run.

| command | base | ours | theirs | state |
|---|---|---|---|---|
| `cherry-pick` | the change's first parents | working files | its versions | built, with `overrides_renames` |
| `undo` | its versions | working files | its first parents; for a merge, the text with the dropped edits | the same |
| `restore` | the selected working files | those, and the files in the way | the named versions | built, with `is_replacement` |
| `merge` | the source at the last merge or the branch point | working files | the source now | not built; the default options, under which two renames conflict |
| `unshelve` | the shelf's parents | working files | the shelf | not built; as `cherry-pick` |
| `switch` | | | | not built; it gives files other parents, so it is a `sync` to another prefix |

### What the plan had wrong

| the plan | what we found |
|---|---|
| The trees are keyed by file id. | A workspace can have one id at two paths: two renames that were both kept, or two branches below its prefix. A branch that was stored as copies has other ids than its source. So ids pair the files first, and the trees are keyed by the index of the pair. |
| A state of 0.3.1 fetches its ids. | Nothing needs to. A known id only saves reading the file's log, and each sync or save fills it in. |
| A file is found by its id in the state. | That needs an index with a random key for each file. The log of the old path leads to the new one, and the state maps the unsaved renames. A rename from before a branch is in neither log, so `cherry-pick` reads the whole state once if a path lacks its id. |
| Two renames of a file conflict. | In `undo` of a rename, the user asks for that path whatever the file is called now, and the tests say so. Rewriting `base` to our path would have respelled directories, hence an option. |
| `sync` is a merge. | It never combines two changes: a path advances or stays. Heads are by path, a file with several is outside any tree, and a merge by id cannot stream a clone in the order of its paths. It would also add 3 to 5 s for a million files. Reasoned, not built. |
| `revert` is a merge. | It writes recorded bases at their own paths. Its code is in which unsaved files it may drop. |
| `resolve` is a fold of merges. | Its heads have one path, so the merge would add only the mode and the case. Its code is in what history says of a working file that equals a head or a parent, which three values cannot show. Reasoned, not built. |
| Ids end all inference. | In histories without origins the model gave one file two ids in 2 of about 210 seeds, both with `resolve --into`. A rename beside a new file at its old path is a copy and an edit there. So `find_continuing_copy`, `may_be_reused`, the match by hash after a deletion, and the search through the histories of copied branches stay. |
| A version replaces its parent if their ids differ. | That rule lost lines in 2 of 3,000 seeds, after passing 6,000. One of a file's two names can be moved over the other, and then is no edit of it although both have one id. The origin decides, and `Ancestry` keeps its inference for versions without one. |
| The crate shrinks to 14,000 lines. | This work added about 750: the migration from format 4 has 320, and the merge's adapter and the origins outweigh the inference that they replace. |

A tester's search of short histories against a dictionary found two more faults, both older than the merge. A picked rename moved an unrelated file that had its old path, so a match by path alone now needs a content in common.
And `restore` of a directory stored an edited file's way back as a deletion and an addition, which `undo` could not follow; it now pairs them by id.

A change that renames and edits 3,000 text files, each of which has another edit, took 41 s to pick into a branch and takes 6 s: equal ids spare the logs of both branches. Its undo took 12 s and takes 9 s,
mostly three reads for each text. That is one run each on a busy machine, the old program being a release build and the new one a debug build.

### Origins

`plan/origins.rs` chooses each entry's origin alone, and then finds the renames of each change. The server refuses a wrong origin, and would refuse every retry, so an entry gets none where none is certain to fit:
a change of case, or a version of a former path if either id is unknown. `cp a b; restore a` is a copy and a restore; by inference it was a rename of `a`.
A file that `undo` brings back at a path which another leaves is a `copy` with a new id, because the server does not take `restore` for the end of a file.

Two seeds in seven of the model begin with 40 steps whose origins the cluster drops. The other seeds that only rename and merge check that each file keeps one id.
It did not in 4 of about 16,000 such seeds, without any loss. In one, a sync had given the old path an equal version, which `save` now takes as the source. In three, the file was renamed or merged concurrently, and the old path
had a newer parent by the time of the save. That rename was stored as a copy with a new id, and [is now a merge](../bugs/workspace/rename-gets-new-file-id.md).

## Persistent settings

| settings | now |
|---|---|
| `COPY_SOURCES`, `HAS_UNRECORDED_COPIES` | `Source::relation` in the file's state |
| `CONFLICT_MARKERS`, `MERGE_SOURCES`, `SHOWN_FILES`, `UNREPORTED_KEYS` | `FileState::conflict`, and the flag `HAS_MERGED`. A write's target state carries its merge, so the record of pending writes makes both durable at once. That deleted the flag `is_written`, and the passes that corrected these maps in the executor, its recovery, `save` and `revert` |
| `PENDING_GRANTS`, `PENDING_PREDECESSORS`, the mark in `OPERATIONS` | fields of `PENDING_SAVE` |
| `PENDING_RENAMES` | a field of `PENDING_WRITES` |

One record for all pending work was the plan. But a save or a lock request with an unknown outcome stays pending while later commands write files, so the record would have three independent parts,
and each `sync` would rewrite a pending save of up to 100,000 entries. `PENDING_TRANSFER`, `REPLACED_HEAD`, `PENDING_CHECKS` and `CONCURRENT_DELETIONS` outlive the states of their files, and stay too.

## Why the redesign stops here

The aim was 14,000 lines, with `sync`, `revert` and `resolve` on the merge and one record of pending work. The crate has 27,750, of which 1,330 are tests.

| part | lines | | part | lines |
|---|--:|---|---|--:|
| working copy | 3,570 | | `sync` | 2,330 |
| state and its migration | 3,210 | | `resolve` | 2,280 |
| merges, picks and shelves | 2,990 | | locks | 1,510 |
| `save` | 2,470 | | stale edits; lost versions | 1,040; 820 |
| executor; remote | 1,240; 1,180 | | all else | 3,770 |

The counts go by file names. Deleting all of `sync` and `resolve` would leave 23,000, so no merge reaches the aim. The review's estimate also dropped the check for stale edits and the detection of restores, which the design kept.

To find the heuristics that ids have made unnecessary, `experiments/workspace-heuristics` turns each of 20 off. They ran against the model's scripts, 94 tests of the command line and 1,500 seeds of both random tests.

| result | heuristics | decision |
|---|---|---|
| A test or a seed fails. | 8: undos across renames (2), unedited heads, moves by other programs (2), an interrupted `resolve --into`, deletions beside an equal head (2) | They stay. Most concern unsaved work, which has no id yet. |
| Nothing fails, and the worst effect is a false overlap in a history without origins. | equal ancestors | Deleted. |
| Nothing fails, because few tests lack origins. | `infer_replacement`, `may_be_reused`, two rules of `trace_version` | They stay for the histories of 0.3.1. `may_be_reused` now reads only versions without an origin. |
| Nothing fails in so few seeds. | 7 | They stay: each was added for a fault, and earlier faults showed in as few as 1 seed of 55,000. |

All twelve that passed have about 100 lines together. What did go is the second way to read a numbered tree: `get_tree`, `get_heads_at` and `Depot::read_tree`.

`resolve --into` was also redesigned, on paper, as a copy at the server and then a sync, so that the pending save is its only record. An unsaved edit still needs the move, a kill between the two steps leaves a colleague's
file as the user's choice, and a destination with a conflict has no working file. Repairing those cost about the 110 lines that it deleted.
