# Edits that an editor wrote from a replaced version

## Problem

Bob has a level loaded, `sync` brings Ann's version, and Bob's editor writes its buffer. His save named Ann's version as its
parent, so her edit left the head without a conflict. Most editors close a file after loading it, so the operating system
cannot tell directly. The first sections are on the comparison of bytes; the last is on the evidence that now precedes it.

## Where the evidence comes from

| option | decision |
|---|---|
| Keep each replaced file | Doubles the disk space. Not built. |
| Sketch both versions during `sync` | Two more passes over every synced file, also on build machines, which never save. Not built. |
| Compare with the server's signatures | A block is too coarse for one changed value, and compressed files share none. Not built. |
| **Download the versions during the first save after a sync** | Chosen. Only files that are both synced and edited pay. |

That first cost one full download. `sync` now keeps a hard link to each replaced file of 256 KiB or more, up to 2 GiB of the most
recently written ones, which copies no byte. The other versions arrive as deltas against it. For a 100-byte edit of 3 MiB, the save moved
3,194,875 bytes before and under 100,000 after (`the_check_for_stale_edits_downloads_only_deltas`). Rebuilding the parent from the edited
file and a signature needs no disk, but was not built: in `.blend` and FBX files, noise touches too many blocks.

The check still costs CPU time in the client. Single runs of a debug build, user plus system seconds of the whole `save`:

| file | `--trust-parents` | tokens and shingles always | only where needed |
|---|---|---|---|
| TGA, 50 MB | 0.17 | 2.3 | 0.71 |
| `.blend`, 72 MB | 0.28 | 2.1 | 1.5 |

## The first rule

Files are cut into content-defined chunks of 8 bytes on average, longer above 2 MiB. Let R be the chunks that the newer version
removed and A those that it added. An edit has r of the first and k of the second.

Each three consecutive versions of a history give one ordinary edit, and two stale ones: the first and the third version are
independent edits of the second, if one is read backward. That is a stand-in; no editor was driven. These rules were tried on the corpus
of 112 histories (1,253 triples) and on one generated set of real-size assets (169), on raw bytes:

| rule | corpus: false alarms, misses of 2,506 | real-size: false alarms, misses of 338 |
|---|---|---|
| r > k | 157, 615 | 16, 35 |
| r > k and r > R/2, the first guess | 74, 1,101 | 3, 135 |
| r/R > 2 k/A, smoothed | 116, 669 | 6, 80 |
| r/R > 3 k/A, smoothed | 106, 701 | 2, 89 |
| r/R > 5 k/A, smoothed | 92, 765 | 0, 100 |
| factor 3, or an insertion is wholly absent | 113, 673 | not run |
| **the same, on the tokens of compressed streams** | **111, 641** | **0, 77** |

Chunks of 32 or 128 bytes, or counting only chunks that one version lacks entirely, moved along the same curve. Tokens took the
misses in large PNG files from 15 of 26 to none.

On a second real-size set it missed 28 of 52 stale edits in `.blend` files, and all 52 in FBX and glTF.

## Why it missed, and the second rule

| cause | remedy |
|---|---|
| A `.blend` file has new addresses in every save, and some match by chance, in runs of at most 4 shingles | Compare every 8-byte shingle of the chunks that differ, and drop short runs. Above a million shingles they are sampled |
| In a compressed `.blend`, those addresses change the matches, so tokens are noise too | Decompress a Zstandard file |
| glTF normals differ slightly between exports, in whole rows, and FBX has like noise. So any export shares about 100 KB with only the older version and as much with only the newer; an edit is 2 to 30 KB | Judge runs of 128 bytes by themselves, and regions that have no contrary evidence nearby |
| An added mesh removes nothing, and noise hid its absence | Look for missing runs of 1 KiB, if the file grew |

I had expected that noise would be mixed at every scale. It is one-sided over megabytes, which gave false alarms until a region had to hold
under a quarter of the evidence. Counting shingles as multisets found about 10 more of 986 cases in the corpus, and doubled the real misses.

Reading an edit backward is not a fair stand-in: it never has both users add a mesh. So Blender also opened nine versions of each set and
saved another edit of each, for every pair of moving, sculpting and adding. It ran on one thread, which may have changed the noise.

## Result

```sh
[DIVERGENT=DIR] cargo run --release --example measure_descent -- HISTORIES/*/*
```

The rule was tuned on the first real-size set and on every second history of the corpus. I saw the other half's figures, and those of the
uncompressed `.blend` below, once before the last adjustment.

| files | false alarms | misses, backward edits | before | misses, real edits |
|---|---|---|---|---|
| second set: DDS, EXR, PNG, PSD, TGA, TIFF, Unity, WAV, zip | 0 of 117 | 0 of 234 | 0 | not run |
| `.blend` | 0 of 26 | 0 of 52 | 28 | 2 of 18 |
| glTF | 0 of 13 | 0 of 26 | 26 | 1 of 9 |
| FBX | 0 of 13 | 9 of 26 | 26 | 4 of 9 |
| the corpus's other half | 78 of 760, as before | 421 of 1,520 | 401 | not run |

In the first set, the misses were of two kinds. Both users add a mesh of the same topology, which looks like an edit of the other's mesh. Or
the lost edit moved objects in FBX, which is a few hundred bytes among new random ids; that needs a parser of the format.

The corpus did not improve, and against four earlier versions its false alarms rose from 95 to 102. About 100 variants lay on one curve, from
26 false alarms and 303 misses to 48 and 217, of 493 and 986. Its labels are the limit. It lists merged branches one after another, and has
partial reverts: with one variant, 34 of 45 "false" alarms restored over 500 bytes and twice what they kept. Its versions are commits that often
replace a file whole: 207 of 228 misses restored no more than they kept. Exact reverts are left out; each would raise an alarm.

The rule assumes nothing about intent. `restore`, `undo` and `cherry-pick` bypass it, because they bring back old bytes on purpose.

## Evidence before bytes, and no guessed parent

Through 0.3.1 a suspected edit got the suspected version as its parent. A wrong guess lost lines in the next merge: after five syncs, and after a deliberate reversal.
The bytes also missed every small Blender edit. Now `save` only refuses, and the user chooses the parent with `--save-stale` or `--trust-parents`.

```sh
python3 experiments/stale-buffers/measure.py NEW_BINARY OLD_BINARY DIRECTORY
```

It drives live editors on ext4 with `relatime`, through each pair of their edits: Blender 3.4 (move, sculpt, add), the editor of Godot 3.2 (move, add), Vim and Emacs (change, append).
Each row is one run. *Access* is: the replaced file was read or written here, and the new one was not read.

| misses of stale edits | 0.3.1 | access | bytes | **both** | both, after another program read the new file |
|---|---|---|---|---|---|
| Blender, plain and compressed, of 18 | 6 (8 with that read) | 0 | 8 | **0** | 8 |
| Godot, of 4 | 1 | 0 | 1 | **0** | 1 |
| Vim and Emacs, of 8 | 2 | 8 | 2 | **2** | 2 |

| refusals of ordinary edits | 0.3.1 | acknowledgement | access | bytes | **both** |
|---|---|---|---|---|---|
| those editors after a reload, of 30 | 0 | 30 | 0 | 0 | **0** |
| FBX export in place, of 9 | 0 | 9 | 9 | 0 | **0** |
| script that writes in place, of 4 | 0 | 4 | 4 | 0 | **0** |
| script that renames a new file, of 4 | 0 | 4 | 4 | 0 | **1** |

The acknowledgement was not built: it misses nothing and refuses everything by definition. `--loaded` is exact, and needs an add-on. Which Blender cases the bytes miss varies between runs with its addresses.

- **Access alone refuses exporters**, whose old output an engine has read. They write in place, and Blender and Godot rename a new file, so the evidence counts only after a rename, and only if the file resembles the old version
  and lacks something of the new one. The one false refusal replaced the very line that the colleague had changed. A script that renames a noisy format such as `.blend` into place is refused too.
- **A rename destroys the evidence**, so a hard link keeps the synced inode. Only the successor of a file that was read gets one, which also proves that the volume records reads: `noatime` gives no link and no false refusal.
  A watched file gets the access time 2000-01-01, so that the first read shows under `relatime`, and the client hashes it with `O_NOATIME`. Hashing a file that an editor wrote counts as its read, because that editor holds it.
- **A read proves nothing.** Vim and Emacs read the new file without loading it, and so does `grep`. So a read never acquits, and a deliberate reversal still needs `--trust-parents`. Both editors ask before they overwrite.
- **No evidence** exists on tmpfs, whose access times mark mappings. The code also runs on Windows and macOS, unmeasured; there the client's own reads and a scanner's can hide a stale edit.

### Builds look like editors

The counts above had no build loop. A model tester then found that two machines which alternate `sync`, `gcc -o` and `save` were refused from the third round on, as were `install` and `tar x`.
Each unlinks and creates a similar file without reading the synced one, and `save`'s hashing counts as the earlier read.

| option | decision |
|---|---|
| Hide the client's own reads | Rejected by reasoning: running the tool reads it too, and it loses the editor that has saved the file. |
| Require bytes that only the old version has | Rejected by reasoning: addresses in a rebuilt binary match by chance, as in a `.blend`. |
| Delete the access evidence | Gives the last column below. |
| **Count it only for a file that is marked with `edit`** | Chosen. A lockable file is read-only until then, and a build marks nothing. |

One more run, in which every editor but the scripts runs `edit` after the sync:

| | 0.3.1 | now | now, without the access evidence |
|---|--:|--:|--:|
| misses: Blender, of 18 | 7 | **0** | 7 |
| misses: Godot, of 4 | 1 | **0** | 1 |
| misses: Vim and Emacs, of 8 | 2 | **2** | 2 |
| refusals of ordinary edits, exports and scripts, of 47 | 0 | **0** | 0 |

The last column applies to a file without the mark, and about the same to one that another program has read. A build that marks its output and then recreates it can still be refused.

The same tester found more:

- The remedy of a `--loaded` refusal, `--save-stale` alone, dropped the colleague's edit. The refusal now stores the named version with the refused content.
- The upgrade dropped the check of a file with a saved rename, and refused an unsaved `undo`. Both records of 0.3.1 are now read.
- A user who saved an edit and then removed an earlier line was refused. A file with all of the edits that were saved after the command is no buffer from before it.
- A repeated pair of lines was anchored only in the texts that repeat it, so its hash differed between the three. A unit test showed that miss.
- A buffer from before an unsaved `undo`, `cherry-pick` or `restore` was missed, also with `--loaded`, since the replaced version is the parent. The parent is now a candidate while that result is unsaved.
  A merged text has no id, so `status` names the parent before and after a reload; only then do the bytes decide in spite of `--loaded`.

### The smaller test that failed

I expected access times to replace the shingles, and wrote a test of chunk sets of half the size (`experiments/stale-buffers/chunk_test.rs`, a replacement for `descent.rs`). It is the only evidence once anything has read the new file, and there it loses edits:

| | chunk sets | shingles |
|---|---|---|
| live Blender, misses of 9 | 6, and 9 before it counted long runs | 4 |
| real-size `.blend`, FBX and glTF, misses of 24 | 19 | 3 |
| the same, false alarms of 12 | 2 | 0 |
| corpus: misses of 2,506, false alarms of 1,253 | 767, 100 | 626, 128 |

So the shingles stay. The rule for lines now also fires if at least half of the change is reversed, which finds a buffer that repeats one of two edits; the corpus had 642 misses and 122 false alarms before.

### State

Each command used to maintain the candidates in the file's state, with a pseudo-version for what it wrote and a table for renames; most bugs were a command that forgot. Now the executor writes one `Replacement` record for each file that it replaces:
the three latest versions and the oldest, and what it wrote. A file is stale only if it lacks the change to both that and its parent. The record of a file of up to 1 MiB lasts for four saved edits, because one may be another program's.

## The cost of the check

The standard load passes `--trust-parents`, which hid that the ordinary first save after a sync took three times as long. `experiments/stale-buffers/measure_cost.py` saves the third version of each of the 13
real-size files. One run of development builds, without a WAN, at a load average above 100; the workspace had saved the first version itself.

| wall s; client CPU s | `--trust-parents` | before | now |
|---|---|---|---|
| mean of 13 | 0.33; 0.31 | 1.12; 1.23 | 0.67; 0.87 |
| zip, 32 MB | 0.25; 0.25 | 0.93; 1.37 | 0.39; 0.52 |
| TGA, 50 MB | 0.33; 0.18 | 0.84; 0.86 | 0.44; 0.56 |
| compressed `.blend`, 11 MB | 0.25; 0.25 | 2.31; 1.65 | 1.07; 1.32 |
| FBX, 28 MB | 0.46; 0.74 | 1.48; 2.60 | 1.25; 2.24 |
| PNG, 21 MB | 0.45; 0.56 | 1.20; 1.20 | 1.11; 1.27 |

| change | its gain alone |
|---|---|
| Cached versions are hashed and read in place, concurrently, instead of copied. | 0.05 to 0.4 CPU s for a plain file |
| Raw chunks are compared before any stream is decoded. They acquit an edit that has some of the newer version and none of the older. | 0.7 to 0.8 CPU s for zip and TIFF, and 1.6 for EXR, with the row above. PNG and FBX gained nothing, and pay 0.2. |
| A sync moves a replaced version that the workspace saved into `.deltastore/cache/`. No cache had it, so a node computed a backward delta. | 0.3 to 0.6 s of waiting, in traces of three files |
| The chunks of a decompressed file follow its larger size. | not timed alone |

With and without the raw comparison, `measure_descent` gave the same counts: 1 false alarm of 78 and 9 misses of 156 in the compressed real-size files, and 128 of 1,253 and 626 of 2,506 in the corpus.

**The check still doubles that save.** It reads and chunks three files. The search for boundaries takes 0.4 to 0.9 ns a byte in a release build, and a version in 16-bit lanes was no faster.
Noisy formats also sort three million shingles. Two ways remain, neither built: upload during the check and commit after it, or compare the ranges of the synced delta with those of the uploaded one.

## The same verdicts in less time

Once the standard load saved with the defaults, the check decided its tail: the p99 of wait / limit went from 1.6 to 3.1. The table above had also understated it. After several syncs a file has four older versions,
so the check reads six files and compares four triples. The condition was that no stale edit which it found may be missed.

| change | its gain alone |
|---|---|
| AVX-512 hashes eight shingles at a time, for boundaries and samples. The reads use the scheduler's threads and buffers. | reading three plain files: 17 to 44% less CPU time. Other processors keep a scalar loop, which was not timed. |
| Samples are partitioned by hash, and classified and joined to runs in parallel. Before, one thread gathered and walked three million around a sort. | a comparison: 267 to 122 CPU ms for the `.blend`, 524 to 202 for the FBX, 367 to 115 for a gzip `.blend` of 1.4 MB |
| The frames of a Zstandard file are decompressed in parallel, into at most 768 MiB for all versions. | reading three: 714 to 530 CPU ms, with the first row; it removes the longest serial step |
| The older versions are compared concurrently, and with each other only after a suspicion. | three comparisons of seven; not timed alone |
| Cached versions are hashed during the comparison. Missing ones are downloaded concurrently. | not timed alone |

The old and the new code gave identical verdicts and identical lists of runs (6 million) on 1,019 triples of the small histories, and identical verdicts on 26 of the real-size ones.

Whole saves against two sites at 80 ms, as wall ms; client CPU ms. Medians of three alternating runs at a load average of about 45 on 32 cores, so wall times are noisy. The old program is a release build, and the new one a development build
with this crate at `opt-level = 3`. Each repetition adds a head to the file.

| | `--trust-parents` | one sync: before | now | five syncs: before | now |
|---|---|---|---|---|---|
| mean of 13 | 276; 412 | 428; 1,116 | 375; 839 | 1,007; 2,594 | 461; 1,402 |
| FBX | 307; 928 | 647; 3,144 | 507; 2,254 | 3,734; 8,012 | 1,212; 4,002 |
| compressed `.blend` | 351; 307 | 845; 1,627 | 532; 1,169 | 1,939; 4,558 | 404; 2,385 |
| TGA | 215; 359 | 242; 770 | 249; 574 | 435; 1,102 | 408; 753 |

The first column is of the runs with one sync; with five its mean was 320; 396. Under the standard load on an idle machine, the saves' p99 fell from 3.12 to 2.02, and the maximum from 5.39 to 2.96 (482 saves).
The concurrent downloads came later, and that run gave 2.13 against 2.18, with the maximum 2.64 against 3.33.

**The check is still on the critical path**, and the p99 is 2.1 against 1.6 without it. It must decode every version, which is 0.2 to 0.5 CPU s each for a compressed file.

| not taken | why |
|---|---|
| Stage during the check, and commit after it | Staging reaches only the local site, so the other site's rebuild would follow the local one instead of running beside it. Reasoned, not built. |
| Withhold the end of the upload | A token delta is already encoded beside the check, and its windows leave within 25 ms ([One stream](one-stream.md)). Reasoned, not built. |
| Record chunks during `sync` | Every build machine would pay, under a tighter limit than a save's, and the shingles need the edited file. |
| Compare only the latest older version if the edit clearly keeps its change | It would save half to three quarters after several syncs. But if that change undid an earlier one, a buffer from before both seems to keep it, and would be missed. |
| Huge pages for decompressed files | 337 and 395 CPU ms became 441 and 411. |
| Linear probing in place of `HashMap` | About 8% of a comparison. |
