# Save As, copies and moves

## Problem

Artists number their files, and editors move and duplicate assets without telling us. 49ab8a7 took each such file for a first
version. Save As of the 13 real-size assets, each with one edit, stored 293 MB at every site, where the same edits in place stored 6.1.

## Design

A new file names a *base*, takes its storage key, and from there on is an ordinary edit. No record changes, and no node has an index of contents.

| question | chosen | rejected, and why |
|---|---|---|
| Who finds the base? | The client, which has the files and knows what is new. | Chunks shared across files: a lookup for each chunk, reads from many nodes, and nothing for compressed formats. Not built. |
| How is it named? | By a readable version, or by the receipt of a file of the same change. | By storage key and hash: a hash would become a capability. Two changes for a base within a save: not atomic. |
| Which requests take it? | Staging and `POST /v1/changes`. | Also `PUT /v1/files`: a second path, to save one LAN round trip. |
| Who limits a key's size? | The client, from its workspace, before it records the save. | The holder: the key is part of the version id, so a retry after the key had filled would be another version. The price is that each partial workspace counts only its own files, and that history is not counted. |
| What does a restricted token see of an inherited key? | Its slot, and a keyed hash for the rest. Receipts are encrypted. | The key: it is the hash of the source's path, and confirms a guess. The path's own key: every read would take a hop, and `sync` could not find the local base. The slot still confirms a guess with one error in 65,536. |
| What is a rename? | The same GUID; the same name and half of the content; or the user's consent. | Similar content alone: Unity materials and Unreal packages are mostly boilerplate, and a lock follows a rename. |

An equal storage key no longer proves a rename. `sync` still pairs a removal and an addition by it, to get a base, but the commands
that record renames do not.

Within one change, a delta that reached another site before its base would be refused and sent whole. So bases are delivered first,
one round trip for each level. The client keeps to 8 levels, and then goes back to the sequence's first file.

## The search

1. Equal contents come from a hash table, at any size.
2. The files of a new file's type are sorted five ways: by path, and by size within the type, the directory, the name and the name's
   first word. Its 4 neighbors on each side are scored, and the best 3 are candidates.
3. All pairs are tried, the likeliest first. A trial of a large file encodes three windows of 256 KiB, with the token codec where it
   applies, and then the whole delta, which stops at 3/4 of the compressed size. That delta is the upload.
4. Failures use up a budget of 24 MiB plus 1/64 of the new bytes, and a success pays for 8 failures. 20,000 unrelated files get under 400 trials.

A removed base is not local. It comes from the cache of compressed files or of signatures, else from a fetched signature, or a download
if it is small or compressed.

## Results

`experiments/save-as/measure.py`, with three sites of one node. The 13 assets are of a seed that was not used during development.

| bytes, 13 assets | edit in place | Save As | move and edit | Save As with 49ab8a7 |
|---|--:|--:|--:|--:|
| stored at a site | 6,313,211 | 6,310,115 | 6,313,211 | 293,241,568 |
| WAN, to two sites | 12,701,582 | 12,696,016 | 12,697,981 | 587,840,345 |
| client, save | 9,526,725 | 6,541,366 | 9,591,431 | 483,854,775 |
| client, sync | 6,348,639 | 6,345,276 | 6,354,061 | 394,521,683 |

The worst file for stored and WAN bytes is the `.glb` by Save As, at 1.11 and 1.12 times its edit (1.17 on the other seed). The move of
the Unity scene sends 30 kB against 25, since it makes more requests. Save As uploads less than an edit, because it encodes against
the base itself and not its signature.

On a quiet machine with 80 ms and 1 Gbit/s between sites, the 13 saves took 2.52, 2.47 and 2.59 s as edits, 2.85, 2.73 and 2.89 s as
Save As, and 2.75, 2.66 and 2.89 s as moves. The worst single ratio was 1.33.

`cp -r` of 5,000 files of 246 MB stores 0 bytes of content, sends 2.1 MB over the WAN (496 MB with 49ab8a7), and is synced with 2.3 MB (250).

20,000 unrelated files of one type, with similar names and sizes, in a workspace of 300,000; medians of four saves, in alternating runs:
7.59, 4.74 and 5.11 s without the search, and 5.33, 5.82 and 5.63 s with it. That is 10% slower at the median, against a goal of 5%, but inside the
range of the former. Timed by itself in a development build on a loaded machine, the search took 0.21 to 0.23 s of saves of 5.2 to 6.4 s
(0.66 of 10.8 s in the first). A third each is reading the state, ranking, and the trials. Since then the last pass skips the files
without a base; no quiet run has measured that.

### Real histories

Each first-parent commit is one save. The clones lack some of their largest files. The gain includes every other change since 49ab8a7.

| repository | commits | new files | stored MB, 49ab8a7 | now | new files stored as deltas | wrong guesses | renames: 49ab8a7, now, git |
|---|--:|--:|--:|--:|--:|--:|---|
| Sixze/ALS-Refactored | 120 | 787 | 100.5 | 94.3 | 55 | 3 | 369, 380, 386 |
| CorrosiveKnifer/Rapid-One | 60 | 829 | 179.7 | 172.2 | 36 | 0 | 12, 18, 36 |
| KianBennett/Brewstone | 16 | 776 | 32.9 | 30.3 | 70 | 1 | 1, 2, 19 |
| tomlooman/SimpleFPSTemplate | 22 | 129 | 50.2 | 49.3 | 7 | 0 | 0, 0, 0 |

So real commits gain 2 to 8%, and not the 46 times of the generated case: people who commit to git seldom keep numbered files. A wrong
guess is a file that took a key and was stored whole, which costs only its placement. Of the 18 renames that are new, `git diff -M`
finds 16; the other two were not examined.

## Left

- `sync` downloads two new files whole, or as their chains, even if one could be made from the other.
- A file that an earlier save removed is no candidate.
- `import git` names no base for a new file that git does not call a copy.
