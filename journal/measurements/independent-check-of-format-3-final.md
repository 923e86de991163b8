# The second tester's report on format 3, the scheduler and the cache

A model tester that wrote none of the code checked catalog format 3, the scheduler, the compute pool and the content cache on real processes.
The final runs are of f5c83229. All builds are of the `dev` profile, on one busy machine with data on tmpfs, so no time here is a benchmark.

## Faults under load

Each run had 3 × 3 nodes in a network namespace. Nodes were killed, terminated, paused, cut off, erased and rolled back, up to six faults at once.
Every request and reply was recorded, and checked against the five promises and the guarantees for numbers, trees, tags, locks and purges.

The *history check* shares no code with the product. For this check it also saved real-size assets, stated origins, renamed and swapped files, and derived each file id from the requests by the documented rules.
Its runs end by erasing a whole site while the load continues. `tests/independent` ran with workspaces, a real-size PNG and a ZIP.

| tool | commit | faults | requests | acknowledged versions | reports |
|---|---|--:|--:|--:|---|
| history check | about ca467ee2 | 31 | 100,768 | 24,572 | 3 (a) |
| history check | f5c83229 | 26 | 70,456 | 16,439 | none |
| `tests/independent` | b8c8a1bd | 8 | 21,021 | 2,776 | 1 (b), and one timeout (d) |
| `tests/independent` | f5c83229 | 10 | 41,365 | 6,171 | 2 (b, c) |

No report is a broken promise. No check was loosened, and no seed was repeated.

- (a) The new asset load sent bodies above the 16 MiB of `/v1/stage`, and got the documented 413, which the checker does not expect. The final run's load saves assets singly.
- (b) `check_isolation` found no write during an isolation of 0.8 s and one of 0.4 s. The longer isolations had writes, and passed.
- (c) `check_workspace_locks` is wrong at the end of a load. A `save` was killed and `lock` was repeated, and the load ended before the save was. The working file was an unsaved edit of the only head, but the check looks for a version with the file's hash. The check is not fixed.
- (d) Under that load, with 36 purges by then, the nodes did not all report `pending_replication: 0` within 60 s. All were ready, with 2 to 6 pending and one or two purges not yet erased. They settled once the load ended. The purges are the likely cause; that was not confirmed.

The final history check acknowledged 38 saves above 8 MB. It compared 49,097 descriptions with the derived origin and file id, and 32 saves that passed a known lock were all `forced`.

## Repair under a steady load

| commit | erased | load | until `ready` with nothing pending |
|---|---|---|--:|
| about ca467ee2 | a site with 303 MB | the history check's | 18.6 s |
| f5c83229 | a site with 247 MB | the history check's | 11.2 s |
| b8c8a1bd | a site of one node, with 1.08 GB of assets in 158 MB | nine closed-loop clients; two CPUs for each node | 5 s |

After the last, the repaired node alone returned all 2,145 versions.

## New features

- **Upgrade**, on f5c83229 and before. 0.3.1 stored random edits, renames, swaps, copies and deletions, and 20,000 files that were renamed twice. The new nodes were killed nine times within 0.05 to 1 s of their start, before they listened; which step each kill interrupted is not known.
  The workspace's contents and all file ids were right at both sites, also after more saves by both clients and after a site was erased. The Python client read and stated origins, and eight invalid ones were refused.
- **Backup and import**, on b8c8a1bd. A restore kept every `file_id`, `origin` and `forced`. An import kept a file's id through renames and a merge.
- **Content cache**, 83 checks on f5c83229 and before: seven kinds of damage to contents, index and ledger, damaged delta bases, concurrent clones with eviction or deletion, a full disk, purges, and revoked and restricted tokens. All passed.
  Three clones were killed midway in the first run; in the final one all ended before their kill. The bytes of a purged content of up to 64 KiB stay in its pack, and are not served.

## Findings

Both were new since 0.3.1 and are fixed in 0d8e837b; their scripts pass on f5c83229.

| severity | finding | cause |
|---|---|---|
| loss | With `DELTASTORE_CACHE_DIR=DIR`, `clone` deleted the user's own `DIR/contents/2024/`, with status 0 | A missing ledger counted as a damaged one, and eviction removes every numeric name |
| leak | `save` stored a cache that was inside the workspace, so a token for one depot read a file of another | The scan did not skip the cache |

Of 13 scripts from the earlier check, 11 pass on f5c83229. The other two are the known miss of a buffer from before an unsaved `undo` or `cherry-pick`.

## Not checked

Power loss, full or corrupt node disks, clocks, membership changes, a limited WAN, reflinks, Windows and macOS. No command uses the tree merge yet.
