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
