# A sync costs its difference, and a clone streams

## Problem

Measured on 0.3.1, with a million files and 80 ms between the sites:

- From a number to the heads, or to or from a tag, a sync listed the whole tree: 20 to 26 s and 2.6 GB. `tag create` took 16 s.
- A clone held the listing, the plan and the report of all files: 4.1 GB.
- At 500 saves a second, 10 of 17 syncs listed the whole tree, because 64 unnumbered changes deleted the checkpoint. With two `--include` directories 10 of 17 failed: their two feeds had to be empty at once.

## Decisions

**The checkpoint is a number and the files that deviate from it.** It had a number only while every synced change had one, which in a busy depot is never. Now each file that a
command moved, that a tag names, or whose heads have no number yet has a record. Any target is the difference of two numbers plus those files, and a workspace's tag is the same difference
the other way. The feed stays for heads after heads, because it is one request; an expired cursor now costs a difference, not a listing. The moved files were a list inside the checkpoint,
dropped above 128 KiB; as records they have no limit.

**The list of unnumbered changes is complete.** It was pruned because a listing during an outage of the log made every change of the tree look unnumbered. The heads now come as a numbered
tree and a few overrides, so only those count, and the pruning and its five priorities are gone.

**One feed for all included directories**, which the server filters. Filtering in the client needs no new field, but a small workspace would read every change of the depot. A sync of
some paths uses the same filter.

**A listing is compared with the state as it arrives**, and only the difference is kept. Files that are new, where the workspace has never synced, and that collide with nothing, are written
in batches of 16,384. All others wait for the end, and take the old path.
Running the whole planner on each range of keys was rejected without building it: a renamed directory would be downloaded instead of moved, and an unsaved rename must be judged with both of its paths.
The list of written files, which `--json` prints, goes to a temporary file. The model runs with batches of two files.

The progress bar starts again with each batch, since the total size is unknown until the listing ends. A difference is still held whole, at about 3 KB a file.

## Measured

`tmpfs`, 700-byte files, 80 ms, release builds, one node a site. The load average was 180 to 260 on 32 cores, so wall times are upper bounds. Single runs; those of 0.3.1 were
taken earlier on eight busy cores.

| one million files | 0.3.1: wall s; MB | now: wall s; client CPU s; MB |
|---|---|---|
| `sync` of nothing; of one change | 0.3; 280 | 0.03 to 0.06; 0.01 to 0.04; 24 |
| `save` of one named file | about 1 | 0.16 to 0.28; 0.04; 25 |
| the first `save` after the bulk save | 15; 1,774 | 9.6; 7.0; 58, and the next 11.7; 7.2; 60 |
| from a number or a tag to the heads | 20 to 26; 2,648 | 0.08 to 0.15; 0.05; 25 |
| `sync --tag` | 22; 1,260 | 2.4; 5.1; 60, which is one scan |
| `tag create` | 16; 2,425 | 9.3 to 15.7; 5.5 to 6.1; 60 |
| `clone` | 60; 4,135 | 148; 118; 154 |

A node still reads the whole tree to store a tag, and once more when it first serves it: 8 to 12 s each, under that load. At 500 saves a second, none of 12 syncs left the feed or failed.

**The clone misses its goal of half of git's time.** For 100,000 files, alternately, the old client took 13.2 and 13.2 CPU s and 440 MB, and the new one 12.1 and 11.7 s and 145 MB. Git took 4.5 CPU s.
I had expected the listing to be much of the cost. Two thirds are system calls: about 28 for each file, which is written elsewhere, stamped, synced, logged and renamed. Opening each directory once for 32 files, and
dropping a needless `unlink`, then cut the opens from 9.6 to 3.2 a file; that was counted, not timed. Not tried: building a new directory aside and renaming it once, and planning one batch while another downloads.

A scan is no faster: 0.55 to 0.74 CPU s for 100,000 files, against 0.52 with the state in memory.
