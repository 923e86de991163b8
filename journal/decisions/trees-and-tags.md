# Trees by number, small tags and branches

## Problem

A tag was a list of every file, 6.8 MB for 100,000 files, and it listed the server's heads, not what a build had. Of 400 races for a
name, 11 made an acknowledged tag unreadable. Nothing could list what changed between two old trees without reading both.

## The tree at N

A replica applies changes in its own order, so its per-file history is not in order of numbers. A second index by (file, number)
would cost a key for each version, written when the number is chosen; it was not built. Instead each number's row holds the highest
address of any change up to it. A read rewinds the file to that address in one lookup, and then walks back over the few
versions that arrived early. The result is independent of the replica, so a cursor is only a path, and works at any site.

## Differences and lists of changes

| scan | cost | used when |
|---|---|---|
| the entries of the changes between the numbers | the versions between them; a large change outside the prefix takes a binary search | the prefix has more files than the interval has changes |
| the files under the prefix | those files | otherwise, and from number 0 |

The first scan reports a file at its last change, so pages need no shared state. Sorted pages would have repeated the whole scan for each
page. A list of changes scans numbers, and after 2,048 without a full page tries the histories of the selected files, up to 16,384 versions.

Left slow: a large directory that was idle during a very long interval, and a rare author. Both scan that interval in bounded pages.

## Tags

The first design gave the log an entry kind that binds a name. None is needed: every request saves a root version of `tags/NAME`, and the
lowest number owns the name. That also settles the names that the earlier release left with several heads. The owner must be read from
the tree at a number. Reading the heads first and their numbers later can miss a lower one that arrived in between.

A manifest holds a number and the differences from its tree. Without differences it is not stored at all (it was 68 bytes), so such a tag is
readable without a content holder. The client computes the differences; sending all 200,000 versions would have needed a lookup of each.

Wrong guesses:

- That the `manifest` hash could be that of the stored bytes. A test of the Python client compares two tags of equal versions by it, as users
  may. It is now the hash of the expanded tag in the old format, which also recognizes a repeated tag of the earlier release.
- That a number beyond the log is simply absent. A client that had just saved its third change got `not_found` for number 3. The log now
  numbers what is stored before it says so.

## Branches

A change holds at most 100,000 files, so a large branch is several, and a second run must copy the same tree. A tag of the branch point
would have needed the right to write the source. The first change records the revision instead.

## Figures

`deltastore-bench numbers --wan-rtt-ms 80 --changes 10000`, release build of "Keep the manifest hash of a tag independent of its stored
form": 200,000 files of 200 bytes, nine nodes and the client on one 32-core virtual machine with a contended host. Each cell has three runs.
The first four rows are medians of seven whole commands, with the worst of all 21 in parentheses.

| measure | 10,000 later changes | 100,000 later changes | goal |
|---|---|---|---|
| `sync --change` over 10 files, back, s | 0.157, 0.149, 0.234 (0.278) | 0.181, 0.213, 0.181 (0.309) | 0.2 |
| the same forward, s | 0.160, 0.151, 0.237 (0.272) | 0.186, 0.210, 0.186 (0.303) | 0.2 |
| `diff`, s | 0.046, 0.044, 0.069 (0.075) | 0.049, 0.071, 0.055 (0.097) | 0.2 |
| `changes -n 1000`, s | 0.058, 0.049, 0.068 (0.083) | 0.060, 0.065, 0.061 (0.097) | 0.2 |
| tag of a number: content per site, B; s | | 0; 1.1, 1.2, 1.1 | 1 KB |
| tag of a workspace with 10 differences | | 852, 851, 853; 3.3, 3.0, 2.9 | 10 KB |
| branch | | 0; 11.8, 9.8, 9.6 | 0; 10 s |

A tag also has one catalog record, which these bytes do not count.

`sync --change` misses in two of six runs. Its profile is mostly `readdir` and `statx`: it checks all 200,000 working files, because it must not
report success for a tree that a local edit has changed. So its floor is the time of `status`. `diff` mostly loads the workspace's state to
learn the prefix.

The branch missed in one of three runs. The client used under 3 s of CPU, and the node's profile was flat, with the polling of requests
on top: a copy was confirmed like any content, with one request for each content at each site, 600,000 in all. Now a holder verifies
256 copies of up to 64 KiB in one request, which by arithmetic makes about 2,500. With that, and `--changes 1000`, the branch took 6.4, 6.5 and 6.2 s
("Confirm the small contents of a branch in batches"; other changes to saves lie between the two measurements).
Every site still rebuilds every copied content, so the time of a branch of real assets grows with their bytes. That was not measured.
