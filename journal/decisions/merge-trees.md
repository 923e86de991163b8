# One merge of trees

`sync`, `undo`, `cherry-pick`, `restore` and `resolve` each reconstruct renames from hashes and paths, each in its own way, and 58 of 355 bug entries
mention a rename. Versions now have a `file_id`, so one pure function can decide for all of them: `merge_trees(base, ours, theirs)` in
`crates/workspace/src/plan`. **No command calls it yet.** The mappings below are a plan, reasoned and not built.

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

First, `FileState` must record its base's `file_id`, an unsaved `mv` must carry it, and a new file needs a provisional one. A state of 0.3.1 has none, so it fetches them for
the files that differ. The model's cluster must return ids by the server's rule. Without that, an adapter would have to keep the inference that this function replaces.
Then one function turns the difference between `ours` and a `MergedTree` into a `Plan`, and applies `Constraints`. The executor orders the renames.

| command | base | ours | theirs | on a conflict |
|---|---|---|---|---|
| `cherry-pick` | the change's first parents | working files | its versions | `PickPolicy`: markers or refusal, ours, theirs |
| `undo` | its versions | working files | its first parents; for a merge, the text with the dropped edits | the same |
| `restore`, `revert` | the selected working files | those, and the files in the way | the named versions, or the recorded bases | only `PathConflict` can occur: refuse |
| `sync` | recorded bases | working files | heads, or the pinned tree | keep ours and its base, and report it; also for an unsaved edit that would merge |
| `resolve` | the heads' common ancestor | working file | each other head in turn | markers, `--take`, or status 3 |
| `switch` | recorded bases | the same, as it refuses unsaved work | the other prefix | only untracked files in the way: refuse |
| `merge` | the source at the last recorded merge or the branch point | working files | the source now | as `resolve` |
| `unshelve` | the shelf's parents | working files | the shelf | as `cherry-pick` |

Begin with `cherry-pick` and `undo`: ids replace `combine_renames`, `plan/pick/chains.rs`, `is_unrelated`, `follow_renames` and `list_respelled_paths`. Mind these:

- A tree has one entry for each id, so a file with several heads or two concurrent names stays out of `theirs` in `sync`.
- If `sync` keeps a file at its old path, it must also keep each rename into that path. The merge does not know of that choice.
- The manual says that `undo` follows a copy that was an unsaved rename. That needs `save` to send `origin`.
- A file that was deleted and restored gets a new id until `save` sends `origin`. The ancestor for `resolve` must pass through deletions.
- Branches that were stored as copies are matched by relative path, before the merge.

## Persistent settings

| settings | become |
|---|---|
| `COPY_SOURCES`, `HAS_UNRECORDED_COPIES` | a working file's id and origin: a rename keeps the id, and a copy has a new one |
| `CONFLICT_MARKERS`, `MERGE_SOURCES`, `SHOWN_FILES`, `REPLACED_HEAD`, `CONCURRENT_DELETIONS`, `UNREPORTED_KEYS` | one record for each conflicted id: its `MergedFile`, the heads shown, and the hash of the text written |
| `PENDING_WRITES`, `PENDING_RENAMES`, `PENDING_TRANSFER`, `PENDING_SAVE`, `PENDING_GRANTS`, `PENDING_PREDECESSORS`, `PENDING_LOCK`, `UNCONFIRMED_LOCKS`, `OPERATIONS` | one write-ahead operation record |
| `PENDING_CHECKS` | part of that record, until the server reports one id at two paths |
| `ALIASES`, `OBSOLETE_DIRECTORIES` | stay, in the snapshot of the disk, so that `ours` has only the renames that the user made |
| `INCLUDED`, `SYNCED_PATHS`, `PINS`, `CHECKPOINT`, `NUMBERING` | stay: they select `theirs` |
| `SENTINELS`, `HAS_COMPLETE_SENTINELS`, `RETAINED_FILES`, `LOST_EDIT_PARENTS` | stay: they correct `base` after a cluster's restore |
| `PROTECTED_PATHS`, `RETAINED_IGNORE_FILES`, `PINNED_IGNORE_FILES`, `INHERITED_PATTERNS`, `UNSYNCED_PATTERNS`, `APPLIED_PATTERNS` | stay: they decide what is in `ours`, and what is lockable |
| `PREFIX`, `ROOT`, `WORKSPACE_ID`, `LOCK_HOLDER`, `HAS_UNKNOWN_HOLDER`, `LOCKS` | stay; `switch` changes `PREFIX` in its operation record |
