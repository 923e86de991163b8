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
| Who limits a key's size? | The client, from its workspace, and the node at staging, from the key's stored bytes. The node refuses with 413 unless the key has the content, so a retry is the same version. | A node that picks another key: the key is part of the version id, so a retry after the key had filled would be another version. Equal files add no bytes, and only the client counts them. |
| What does a restricted token see of an inherited key? | A keyed hash; see [below](#the-path-of-the-source). Receipts are encrypted. | The key, or its slot: it is the hash of the source's path, and confirms a guess. |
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

## The path of the source

A storage key is the hash of a path, so whatever is computed from an inherited key tests a guess at that path. The first version hid the key
but kept its slot for routing. A search for the whole kind found four more such values.

| value | bits | now |
|---|--:|---|
| the slot | 16 | shown only if the key is that of the version's own path or of its `copied_from` |
| the id of the token's own edit, whose other inputs it knows | 64 | the idempotency key of such a change is first hashed with the cluster's secret |
| the hash of a tag's manifest, which lists the keys | 64 | a keyed hash |
| the holders in `inspect` | log2 of each site's nodes | hidden |
| two messages of storage errors | 64 | name no key |

The substitutes of one key share their last 6 bytes, by which `sync` finds relatives. A state from 49ab8a7 has real keys, so there it tries the preceding file.
The price is a LAN hop when a restricted token reads or saves a Save As, or a renamed or branched file after its first edit; that was not measured. And the
retry of such an edit is another version if an upgrade or a new secret lies between the attempts.

| rejected | why |
|---|---|
| Keys that are keyed hashes of paths | It would also hide the owner. But every key stored so far stays a plain hash, so all of the above is needed anyway, and each first save would take a hop. |
| No base with a plain key | No stored file could be a base, and a renamed file's key cannot be told from a keyed one. |
| A secret placement | It moves all stored content. And a writer can find a path of its own with the guess's slot, and watch where that goes. |

What remains is physical: both files are on one node of each site. Timing, a node's byte counters, or its failure can show which, and that refutes
a wrong guess unless it has the same owners.

## New files of one sync

A clone fetched each numbered file whole, or as its chain. The additions of one key are now downloaded in rounds: in path order, file i is made from file
i without its lowest set bit. A chain would need n rounds, and the first file as the base of all would need deltas of n/2 edits; this needs log2(n) rounds.
A working file with a nearer name, or an equal content, comes first. A clone of six numbered files of 3 MB and a copy takes under 3.2 MB.

## The delta of a large file

A holder refines a delta and keeps its long copies, so the stored size depends on which delta arrives. On 49 edits of the 7 plain assets of the tuning seed, that of
`encode_delta` was stored in 0.51 to 1.28 times the bytes of a delta against a signature.

| the trial sends | stored / edit, worst file | time / edit, worst median | |
|---|--:|--:|---|
| `encode_delta` | 1.17 | 1.33 (one run) | the first version; it uploads a third less than an edit |
| the shorter of both, refined locally | 1.12 | | a second refinement by the holder makes it longer again |
| whichever of both refines to fewer bytes | | 1.57 | two encodings and two refinements |
| **the signature's delta if it is under an eighth of the file, else `encode_delta`** | 1.00 | 1.27 | chosen: it is the edit's own delta |

## Results

`experiments/save-as/measure.py`, with three sites of one node. The 13 assets are of a seed that was not used during development.

| bytes, 13 assets, `7a4c687` | edit in place | Save As | move and edit |
|---|--:|--:|--:|
| stored at a site | 5,033,631 | 5,033,631 | 5,033,631 |
| WAN, to two sites | 10,134,673 | 10,133,232 | 10,127,152 |
| client, save | 7,895,353 | 7,937,461 | 7,955,485 |
| client, sync | 5,067,936 | 5,068,323 | 5,073,877 |

On another seed, 49ab8a7 stored 293 MB for Save As, and sent 588 MB over the WAN. Each file now stores exactly the bytes of its edit. One figure is above 1.15: the save of the Unity scene exchanges 28.5 kB as Save As and
29.3 kB as a move, against 24.6 kB. A trace shows the same delta, and about 4 kB of requests that any new path needs: its lock, its heads, collisions with a directory, and a commit apart from the staging.

Times are from a quiet 32-core machine with 80 ms and 1 Gbit/s between sites, in three runs. Six plain assets took 0.16 to 0.22 s as Save As, or 1.14 to 1.27 times their edits at the
median; the worst single ratio was 1.48. The six compressed ones were timed just before the last change, which does not concern them: 0.98 to 1.15, and once 1.63. The `.glb` was timed only with the
slower third option above, at 1.37. Moves took 1.11 to 1.14 times the edits in all.

`cp -r` of 5,000 files of 246 MB stores 0 bytes of content, sends 2.2 MB over the WAN (496 MB with 49ab8a7), and is synced with 2.3 MB (250).

20,000 unrelated files of one type, with similar names and sizes, in a workspace of 300,000. Separate runs had shown 10% at the median, within their own range. So a build with a switch then alternated
in one cluster, on tmpfs: 8.73, 7.09, 7.11, 8.35 and 8.48 s with the search, and 8.20, 7.49, 7.26, 7.43, 8.52 and 8.07 s without. The mean is 1.6% higher. Neighboring saves differ by -5 to +12%, at the median
by -0.5%, and the two medians by 7%. So the noise is still as large as the goal of 5%. Timed by itself, earlier and on a loaded machine, the search took 0.21 to 0.23 s, which is 3% of these saves.

### Real artists' edits

`measure.py BINARY edits` on the 87 files of `artist_sources.json`, from 13 repositories: 622 edits of 610 MB, without recompression.

| full copies / stored bytes | all | `.blend` | `.uasset` | `.unity` | `.umap` | `.psd` | `.png` |
|---|--:|--:|--:|--:|--:|--:|--:|
| 49ab8a7 | 4.81 | 2.86 | 7.35 | 187 | 34.3 | 10.3 | 1.29 |
| `dd7446f` | 4.85 | 2.89 | 7.35 | 187 | 35.0 | 10.3 | 1.30 |

### Real histories

Each first-parent commit is one save. The clones lack some of their largest files. The gain includes every other change since 49ab8a7. `7a4c687` gives the same figures.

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

- When a node refuses one base, the save drops all of its similar bases.
- A file that an earlier save removed is no candidate.
- `import git` names no base for a new file that git does not call a copy.
