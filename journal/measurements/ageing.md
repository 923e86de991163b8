# The work of requests after a long history

`tests/scenarios/ageing_benchmark.py` ran on a release build of 76a75753, with two sites of one node, on a loaded machine. The larger history has a million versions, 100,000 deleted and 100,000 resolved files,
3,000 merged branches, 15,000 tags and shelves, 150,000 released locks, 95,000 tokens and revocations, and 1,000 purges. The smaller has a tenth. No cache is on, so the times are far above those of a real node.

Each cell has the smaller history, then the larger.

| work | reads, live node | reads, rebuilt node | CPU ms, live node |
|---|--:|--:|--:|
| heads | 13, 31 | 22, 34 | 0.1, 0.2 |
| save | 49, 95 | 52, 91 | 1.0, 1.7 |
| list | 5035, 11175 | 8081, 12177 | 8.3, 19.6 |
| early tree | 7077, 28296 | 16159, 31317 | 11.6, 51.6 |
| changes page | 53, 125 | 67, 97 | 0.4, 0.5 |
| create branch | 661, 2052 | 943, 2179 | 4.6, 23.6 |
| create tag | 8256, 21030 | 14563, 23223 | 18.8, 43.7 |
| lock and release | 143, 312 | 191, 342 | 2.5, 4.3 |
| idle second | 4658, 30164 | 4135, 15370 | 13.3, 653.9 |
| restart | 59672, 400468 | 40575, 398983 | 183.7, 1317.7 |
| create tag beside deleted files | 169546, 4163405 | 299531, 4623111 | 272.6, 7004.5 |
| ancestry of an early branch | 1390, 54771 | 3378, 60898 | 2.6, 64.4 |
| revoke user | 38697, 390710 | 38815, 383911 | 71.0, 1031.2 |
| locks | 13, 420 | 16, 398 | 0.1, 9.3 |
| save and purge | 133, 327 | 449, 3417 | 3.3, 6.8 |
| rebuild | | 2792502, 54509687 | 7724.9, 155144.4 |

One lookup takes 2.4 times the reads at the live node and 1.5 times at the rebuilt one, because the index has more runs. The limit is three times that, and ten times more for a recovery or a reply that grows.
The rebuild takes 20 times the reads, which is within it, but more than the lookups explain. Five of the 46 requests exceed their limit, and none of those is fixed:

- **A tag** reads files until it has seen 4,096 live ones, and then a small tree once more. Deleted files have no index of their own, so a listing reads them too.
- **An ancestry** lists all merges of the depot, although an early branch descends from none. They are indexed by number, not by destination.
- **A user's revocation** reads all tokens, which are indexed by id.
- **A listing of locks** passes the index's deletion marks of released locks, until a merge of runs drops them.
- **A purge** at the rebuilt node took eight times the reads, but no more CPU time than at the live one. That was not traced; a background scan may have been counted.

Counting bytes was tried first. An uncached lookup reads index blocks that grow with their run, so nearly every request seemed to grow 3.5 times. The margin for lookups was added after the run above, whose verdicts were computed again from its table.
Three rows pass only by that margin: the early tree (4.0 times the reads), the creation of a branch (3.1) and the idle second (6.5, with 49 times the CPU time). The last is not explained.

## Afterwards

- **The tag** is fixed: see [its bug](../bugs/limits/tag-reads-deleted-files.md). The table predates that.
- **The purge** was an error of the measurement. After 100 and 1,000 purges, one more took 187 to 377 and 155 to 306 reads at the rebuilt node if all earlier ones were erased.
  The next two took up to 4,200, because they ran beside its erasure, which searches the whole content log. Each sample now waits for the erasure. The full benchmark was not run again.
- **The other three and the listing** each need a new index. Their expected failures are in `crates/cluster/tests/in_process/long_histories.rs`.
  An index of merges by destination would not speed up `merge`, which also needs the ancestry of the main line. An index of tokens by user would lack the records of earlier releases.
- **At scale 0.05**, the tag and the purge are within their limits. Three others are not, which the full scale had passed:
  a page of shelves (859 and 12,506 reads) passes the deleted ones, a page of ten tags (1,317 and 8,225) lists up to 1,000, and the rebuild took 32 times the reads. The rebuild was not traced.
