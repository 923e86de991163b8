# Merging and switching branches

A studio had one `cherry-pick` for each change, and picking a branch's catch-up change reapplied a fix that main had undone. [The manual](../../docs/build/builds.md#merging) has the result.

## The base

| option | verdict |
|---|---|
| The last merge between the two directories, which `GET /v1/merge` returned | Wrong for siblings, for a merge through a third branch, and after merges that crossed. Removed before any release. |
| Integration records for each file, as in Perforce | They cost a record a file for each merge. |
| **The graph of branches and merges** | Built. As in git, a search visits the newest trees first and stops at the bases. Three passes over all edges were simpler, but crossed merges need a search for each round. |

The server walks the graph, with one scan of each depot's merges, and gives a directory that the token cannot read an opaque name. Walking it in the client would have lost the merges that passed through
a hidden branch, and brought undone changes back. A branch of copies has no record, so the server reads its edge from its first change.

Several bases are merged first, as git does. What conflicts there equals neither side, so two different decisions conflict again. At first a file that both had added kept one side's path, and the oracle found the missed conflict in one of 70 histories.
Each tree is built once, so the steps grow linearly with the rounds of crossed merges.

A merge into a subdirectory gives that subdirectory a graph and a base of its own. Refusing such merges would not have helped the recorded ones, and a branch of one directory must merge back.
If a hidden directory has one, or has further edges beside a branch of a tag that only one side has, the base is unknown and the merge is refused.

## Tags

A workspace's tag has each file from another number.

| option | verdict |
|---|---|
| It stands for its number's tree | Wrong for every other branch of that number. |
| A node whose parent is the last number that it contains wholly | Not enough: a later undo of a change that only the tag has would never arrive. |
| **Also a parent of the first number that has all of it** | Built. If the other side has only a part of the tag, the base takes the older revision of each file. |

A merge between those two numbers counts for the tag if the tag has it, and its source has no later tree of the directory. Otherwise its changes count as picked.

## The files

The merge is decided on saved trees: each is compared with the source's, and only the differing files are loaded. The workspace must be current only in the files that change, since a busy depot never lets all be.
The cost follows the changes since the branch point, not since the last merge; a branch of copies reads whole trees.

| files are the same by | needed for |
|---|---|
| their id | nearly all |
| their *root*, the id before any copy between branches | branches of copies, and a file that arrives at a path which another leaves |
| their path, with half of their lines in common | a file that both sides added |
| the id of the deletion at the old path, with the same test | such a file after a rename. Without the test, a file that had only reused the path matched |
| their content | a deletion and a later addition |

## The record

Whatever a recorded merge lacks is never offered again. So the pending merge lists its files, the executor marks those that another command reverts, and only a whole save records it.
Comparing values at the save was not enough: after `revert` and a new edit, a file looks merged.

Two concurrent merges can each be right and together wrong: one brings a change, and the other starts after the source has reverted it, so it has nothing to write. The save checks its bases again.
For the remaining race, the record has the destination's number. The destination then has both merges' differences from their old base, so the next base is the merge of both sources on that base, until a later
merge has brought them again ([two refinements](../bugs/workspace/race-correction-is-wrong.md)). Ignoring the overtaken record was wrong, since its files stay. A verdict stored with the number would not cover the merges of 0.4.0, so readers decide, and only for
the merges that last brought a base. A lock would cost two WAN round trips, and a killed client would block everyone's merges.

A merge without a difference deletes an unused path. Saving a file again, which was the plan, could conflict with someone's edit or lock.

## Agreement with git

`tests/system/branches` stores each file in git as two blobs under its id, so git merges renames exactly and picks the bases itself. It excuses a refusal in two cases: bases that conflict with each other, and a pick of a file
that is absent at a path which the branch has used. It models the three rules in which a pick differs by design. `test_random_graphs.py` adds branches of tags and of subdirectories, restricted tokens and races, without renames. [What it found](../bugs/workspace/picks-matched-files-by-path.md).

After the last fixes, 184 of 185 histories of 40 steps agreed, with 650 merges, 84 of them on several bases. The other, seed 208 of `all` with copies, had a refused `undo`: two files at one path had been resolved as one,
which kept our id, while the oracle follows the content.

The workload `delays` runs other commands between `merge` and `save`. 38 of 40 histories agreed. Seeds 3 and 7 with copies had a conflict where git has none, for a path that two files had used.

`experiments/branch-merges/replay.py` replays each merge whose sides share a path or rename a file, from its one base:

| repository | replayed | git's tree | git's conflicts | other |
|---|--:|--:|--:|--:|
| pallets/flask, last 900 merges | 185 | 112 | 68 | 5 |
| godotengine/godot-demo-projects, last 400 | 55 | 55 | 0 | 0 |

In three of the five, `save` had found a rename that git misses, so the edit follows the file. In two, both sides made nearly the same edit, which git's diff aligns and ours reports as an overlap.

## Switch

An inherited version has another id in each branch, so all records of the state change, even if no file does.

| option | verdict |
|---|---|
| Change the prefix and sync | A sync takes the old parents for lost versions, and keeps the files. |
| Translate ids when they are read | It would cost only the difference. But an id is a hash of its source's, so the way back needs that source in every record and page. Not built. |
| **Write the difference, then replace the state** | Built. One setting keeps other commands out in between, and a repetition compares values, so it can go to any branch. |

`experiments/branch-merges/measure.sh`: 100 of 100,000 files differ, on tmpfs, in the `dev` profile, with a load average of 100 to 170 on 32 cores. Medians of 6 alternating runs, and of 3 for `merge`:

| | wall s | CPU s |
|---|--:|--:|
| `status`, which is one scan | 0.23 | 0.47 |
| `switch` | 0.98 | 1.20 |
| `git switch` | 0.28 | 0.34 |
| `merge` | 0.25 | 0.15 |

**The switch misses its goal** of one scan plus the difference, and Lore's 143 ms on a quiet machine. In one trace, the scan took 0.18 s, the rest of the listing and its comparison 0.16 s, and the new state 0.45 s,
of which 0.24 s are one thread's commit. Joining the state with the listing on all cores gained nothing that this load could show. Only translated ids would remove that work.

Later, the new records stopped going through an update: they are encoded with their index entries on all cores, and written to pages as they are. The listing is converted on several threads.
In five alternating runs of development builds, at a load of 180, the command's own thread took 0.10 to 0.12 CPU s instead of 0.27 to 0.31, and the command 0.8 to 1.0 s instead of 1.3 to 1.6 in the last four. The two changes were not timed separately.
At a load of 43, with this crate at `opt-level = 3`, a switch took 0.22 to 0.25 s and 1.4 CPU s, and `status` 0.05 s. **That still misses the goal**: the whole branch is listed, page after page, and the whole state is written.
