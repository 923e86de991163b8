# Workspaces: one planner and one executor

**Problem.** `Workspace` had 202 methods in 33 files, and each command changed files, state and locks in its own way. Features that worked alone failed in
pairs: a lock stayed on the old path of a rename, `cherry-pick` replaced a locked file, a partial workspace saved outside its includes.

## Structure

| part | job |
|---|---|
| `plan` | `Plan` = a state update and a list of writes. No I/O. `renames` pairs removals with additions, `constraints` applies includes, pins and locks. |
| `commands` | One function a command. `executor` is the only code that writes or removes a file's content; `execute_edit` adds the locks. |
| `working_copy` | The trait, the scan and the locator above it, and `Disk`. |
| `state` | Records with typed keys, on a `StateFile`. The records of 0.2.0 open as they are. |
| `remote` | The trait `Cluster`, and `Depot`, which speaks in keys. |
| `content_cache` | One directory, one budget of 3 GiB. |

The trait of the working copy is at the level of directory entries, not of "list the changes", so that the scan, the pruning of directories and the
recovery run in the model too. `mv`, `cp` and `rm` used to change files directly; as plans they get the journal of a sync for free.

**A rename under a kill.** With equal content it is one `rename` call, also in a sync, which then downloads nothing. Otherwise the new path is written first,
with the old file as its delta base, and the old one is removed after; the recovery finishes that removal. Rejected: move and then replace, because the state between the two has
no valid parent in a sync.

## Decisions

- **`mv` and `rm` without a cluster** warn and go on. Refusing would break offline work, and the node still refuses the save over a lock.
- **`revert OLD` after an edit at `NEW`** is refused. The user named a path without that edit, so dropping it would be a surprise.
- **An edited file in `resolve`** counts as merged by hand. The model shows the cost: a further edit of one's own head drops the other, as before.
- **Conflict markers** are recorded with the heads that they merge. Without that, a decision for one's own side was merged again forever, and a head that arrived
  meanwhile was dropped.
- **A pending save is forced** only after a 504. Forcing every repetition would let a killed save that was never sent pass a lock taken since.
- **`sync --exact`** follows the target's ignore files. Keeping a file for one more run protected nothing and cost a second walk.
- **A save asks nothing first.** The node checks rights and locks; the check for a restored cluster and the listing of locks run beside the save. New files still
  need one round before it, since their heads decide their parents. Above 1,000 files or 4 GiB it checks rights before hashing.
- **overlayfs.** A lease sees the overlay's inode, and a mapping holds only the upper one. Hashing every file would make `status` as slow as a clone, so mappings are
  read from `/proc`, and a file is hashed if that is incomplete. A process in another PID namespace is not seen.

## What the model found

About 15 ms a seed. Each of these passed every test on real clusters.

| finding | fix |
|---|---|
| `resolve --into`, killed after removing the replaced file: the recovery removed the edit too | The destination is replaced atomically. |
| After a killed `save`, `edit` released its own new lock, and `mv` started from the old version | Every command records a stored save first. |
| A killed `edit` left a lock on an outdated file, which `mv` then trusted | Held locks are checked too. |
| Narrowing `--include` over an unsaved rename brought back the old name | Refused. |
| `resolve` of a path with an unsaved rename stored only the deletion | Refused. |
| Merges found no ancestor behind a rename, or a wrong one through a deletion | Ancestry follows copy sources and stops at deletions. |
| `resolve --into` took a version behind a deletion, or one that a copy had replaced, for the parent of the edit | Neither counts as an origin of the content. |
| With three heads, `--into` and a deletion beside two edits each dropped an edit | Other edits stay heads, or are merged. |
| Seed 108570: `resolve` saved an unchanged working file that was older than every head, which undid them all. The renames only led there. | If it merges nothing, it takes the only content among the heads, or asks for `--take`. |
| Seed 307744: an edited file that was moved onto a tracked path was saved as an edit of the replaced file, so a merge took that for its ancestor and dropped lines. | It keeps its copy source. |
| Seed 407866: after a killed `resolve`, a `mv` away and back made the unwritten merge count as decided, so one head was kept unmerged. | Only a record with heads is a decision. |

These were found on the seeds below 12,000, and the last three among 45,000 fresh ones. At that rate, more remain. Seed 207608 was a fault of the model's user, who saved a rename
and then followed an earlier hint for its old path, which chose the new deletion. That user now waits for the next hint; no check changed.

A review found two more in `merge_heads`: one base for three heads dropped the undoing of an edit that two of them shared, and a purged base failed the command.
Both now merge against an empty base, so the user gets conflict markers.

### Renames that two users make alike

220,000 more seeds, from 9,000,000 on, had 4 failures. In each, two users had renamed a file to the same path, and a sync adopted the colleague's head at only one path of the unsaved rename.

| seeds | adopted | result |
|---|---|---|
| 9107584, 9108002, 9140202 | the deletion of the old path, while the new one was open | The rename became a copy: two names without a conflict. |
| 9256822 | an equal file at the new path | The rename became a deletion, and two opposite ones left no name. |

Now both paths adopt their heads together or not at all. The first attempt gave the new path the colleague's version as its parent and kept its source. That failed on 1 of 40,000 seeds, 9518920:
after a killed save, moving the file back deleted the colleague's. A move by another program has no record before `save`, so a sync still adopts an equal file at its new path.

The final code passes those five seeds, 9500000..9520000 again, and the fresh 9700000..9720000. At the earlier rate of 1 in 55,000, that does not show that none remains.

The model skipped its check of unsaved work while any delayed save was pending. It now exempts only that save's paths. The 49 workspace scripts of the regressions passed on `4d49220`.

## Cost

CPU time of the client in ms, medians of two runs, on tmpfs, with 30,000 files of 2 KB and 4 threads. The machine was busy, so about 10% is noise, and wall times were not measured.

| command | 0.2.0 | now |
|---|---|---|
| first `save` | 2,224, 2,076 | 2,217, 2,129 |
| `clone` | 2,511, 2,516 | 2,824, 2,497 |
| `status`, 10 changed | 88, 96 | 97, 105 |
| `save` of 10; of 2,000 | 106, 109; 272, 283 | 117, 108; 278, 259 |
| `sync` of 0; of 10; of 2,000 | 28, 26; 52, 61; 414, 363 | 27, 29; 59, 62; 385, 406 |
| `mv` of 100 files | 31, 28 | 55, 59 |
| `sync` of that rename | 83, 78 | 48, 55 |

Three more runs of 20 `status` each gave 91, 82 and 102 ms before, and 93, 93 and 94 now. `mv` now also inspects its files, journals its writes and reads the lockable patterns.

## `table.rs` against redb

CPU time in ms of a whole process, median of 3, on tmpfs, with 170-byte values; redb 3 with its defaults.

| files | first write: table, redb | look up and list all | open and three small commits | size in MB |
|---|---|---|---|---|
| 1,000 | 2.5, 4.4 | 1.9, 3.0 | 1.8, 2.3 | 0.2, 1.1 |
| 100,000 | 86, 268 | 92, 126 | 45, 3.0 | 22, 67 |
| 1,000,000 | 813, 2,832 | 774, 1,413 | 439, 2.6 | 217, 539 |

Three commits take 3 syncs with the table and 8 with redb. So the table wins a clone 3 times and a `status` 1.4 to 1.8 times, and loses a small command in a large workspace,
because it reads the whole file. It stays for another reason: redb locks its file against other processes, and `status` must read beside a running save. SQLite in WAL mode can do
that, and was not measured. Any change of store also needs this reader for the migration, and the commands that list all keys would have to stop doing so before they gain.
