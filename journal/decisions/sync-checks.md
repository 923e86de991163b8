# What a sync may assume

## Problem

`sync` assumed that a listed head is newer than the working file, that the server has every version that the state names, and that a
feed cursor which the server accepts is complete. A lagging site, a restored backup and a new token each broke one of these, with status 0.

## Decisions

- **Ancestry, not times.** A file advances only if its version is a head, a parent of one, or an ancestor in this site's log. The first two
  cost no request. Being *in* the log is not enough, because the site may catch up between the listing and the log. Otherwise a lookup by id
  tells a lagging site from a version that no site has.
- **The checkpoint is only a shortcut.** It holds the cursors, the number, the readable and included paths, and the files that other commands
  have moved since. A cursor from before a backup is still valid after the restore, so the feed alone never mentions a lost file. Hence each moved
  file must appear in the feed, or the prefix is listed in full. The log's digest does not replace this: it covers only what the last sync saw.
- **A lost version** falls back to the latest of four earlier versions that the cluster has. Taking the current head instead would
  override a save made after the restore; taking no parent would make every such file a conflict.
- **A fixed tree needs a walk.** Fetching costs only the difference between two numbers, but status 0 also promises that no file was edited.
- **`x` against `x/y`.** The directory wins without regard to time, so that a tag and a number give one tree, and one stray file never hides thousands.
- **Predecessors.** A save follows all its predecessors, so afterward it stands for them. A sync asks the log to number what it fetched, while it
  writes the files. Only if that fails does it keep the ids, and then only the latest 64.

## The model test

Its first 60 seeds found these faults in the new code, all with status 0:

- `sync --exact` did not undo a change of case.
- `sync --change` kept a saved file outside the included directories.
- After a restore, a file kept the spelling of its lost version.
- A sync at a lagging site claimed the number of the workspace's own save, although a sync to an old tree had removed that file.

Seed 191 found that a directory displaced a file which the lagging site did not have yet; the status was 3.
Seed 303 lost content: a file outside the included directories was unreadable during the first sync after a restore, and the next sync
removed it unchecked, because the checkpoint was valid. A checkpoint now vouches only for its own paths.

The model also showed that a save with an unknown outcome could be recorded after a later sync. `sync` now looks such a save up first.

After these fixes, seeds 140 to 404 passed. Eight bugs were planted, one at a time:

| planted bug | first failing seed of 0 to 7 |
|---|---|
| no walk under a fixed tree | 0 |
| moved files are not recorded | 0 |
| every version counts as stored | 1 |
| heads need not descend from the working file | 1 |
| a deletion removes an unsaved edit | 2 |
| the checkpoint ignores rights and included directories | 5 |
| a rebuilt state does not recognize old versions | 6 |
| interrupted writes are not recovered | 7 |

The fourth first passed all eight seeds. The check asked whether the user's site had the replaced content, and by then the site had
caught up. It now also requires that this content is not the only head.

## A sync waits for no number

A sync right after a save waited about 175 ms at a round trip of 80 ms. Two requests made the log number every change: a list of changes
without `before`, and the present position. Now a sync reads its site's last number, and a head belongs to that number if the tree there has
it. The price: the workspace is more often at a number "plus later changes", and `sync --change` from there lists the whole tree.

## An edit after a killed sync

A file with neither its old nor its new content kept its old parent, which made a false conflict once in 465 killed syncs. Taking the new
parent and relying on the check of the bytes would lose work where that check misses. The inode of each replacement is now appended to a
log after the rename, without a sync. It proves the rename only for an edit in place; any other edit still gets the safe conflict.
