# Locks in workspaces

## Problem

Two artists could `edit` one level, and neither was told. The depot log decides who holds a lock. What remained was to make a
workspace's files follow that decision through kills, lost replies and lagging sites.

## Decisions

- **The holder's name is computed**, from the host and the directory. A random id in the state would be lost with a rebuilt state, and
  a copied workspace would share it, which makes two holders. A moved workspace still knows its locks by their grants.
- **The state keeps every grant of a file**, not the latest. After a lost reply the server has a grant that the state lacks, and a lagging
  site may list one that is older than the state's. Releasing an old grant has no effect, so releasing all is always right.
- **A release is recorded with its save**, in one update of the state, and sent afterward. Its failure is a warning, because status 1 would
  say that nothing was stored.
- **`lock` checks the result of its sync.** It compares each file's version with the tree at the grant's number, instead of trusting that the
  site's heads include that tree. If one is behind, it releases what it took.
- **"Has it open" is a lock on a private path**, below the file's and named by the grant. That needed no new table or stored format. Its price is
  one log entry for each `edit`, and 45 bytes of the path limit.
- **Permissions are set after a file is in place.** A change of mode changes the change time, which would make the next `status` hash every lockable
  file. So the new metadata is recorded if size, modification time and inode are unchanged.
- **Patterns above the workspace are fetched by each sync.** An artist who holds only `game/art` has no copy of the depot's pattern file, and
  would otherwise edit without locks. A workspace of a whole depot sends no request for that.

## Round trips

Whole commands on three one-node sites with an emulated round trip of 600 ms, in round trips. The build was a debug build on a busy machine,
so the fractions are not latency figures.

| command | leading site | other sites |
|---|---|---|
| `edit` or `unlock` of 1 file | 1.1 | 2.1 |
| `edit` or `unlock` of 1,000 files | 1.2 | 2.2 |

## Fault harness

Every site asks twice for a contended lock. A winner holds it for up to 1.5 s, releases it, and later sends the release again as a new request.
One run with nine faults on three one-node sites had 146 granting and 456 refusing replies, and no violation.

## Latency

One run of `experiments/lock-latency` on a quiet machine: 100 whole `lock` commands for each case, at a round trip of 80 ms. Median and p99
in ms; the goal is a p99 of 190.

| files | leading site | other sites |
|---|---|---|
| 1 | 107, 117 | 191, 205 |
| 1,000 | 154, 182 | 240, 270 |

Other sites miss the goal. Two round trips are 160 ms; the rest is the process, the commit of the grant and the serial requests that bring
the files up to date. Three lists of locks were removed from that before the run. Reading the tree beside the sync was not tried.

## Locks that the workspace only believes in

A release ends only the locks of the token's user. If it ends fewer than it names, the workspace lists them, and keeps those of another user.
A held lock that the site does not list may be lost in a restore, or the site may lag. Only then does the workspace send a command through the
log, list again, and forget what is still missing.
