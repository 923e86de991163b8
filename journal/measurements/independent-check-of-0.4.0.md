# The independent check of 0.4.0

A model that had written none of the product listed the promises from the brief and the manual, extended `tests/independent`, and judged the records. It read product code only to review changes and to explain findings.
The local runs shared 32 cores with compilers, at a load average of 75 to 270. So they say nothing about speed, and their late replies may be the machine's.

```sh
python3 tests/independent run --binary BINARY --directory /dev/shm/check --seed 1002 --duration-s 400
```

That starts 3×4 nodes with TLS, 30 ms between sites and a scrub every 15 s, and three clients at each site. The seed chooses among 14 kinds of fault: a kill, pause, SIGTERM, erasure, rollback or bit flips of a node; an erasure of two; a cut node;
a site that is killed, erased, cut, cut one way, or cut while a node restarts; and a kill of all nodes. Throughout, commands, mounts and proxies are killed, proxies' caches are damaged, tokens revoked and contents purged.
After the load and a settled parity, one node is erased at each site at once. Then a whole site is erased together with one node at each other site. Only then does every node return every version.

## Results

No run lost an acknowledged version or gave a wrong answer. Only one of the eight local runs passed every check: the others had late errors and late parity.

| seed | commit | faults | replies | versions | errors after 10 s | parity's greatest lag, a minute after the last fault | other violations |
|---|---|---|---|---|---|---|---|
| 1 | about `906e3bd2` | 4 | 133,326 | 10,939 | 9 | the uptime | one 503 beside a dead node; [the checker's](#errors-of-the-checker) |
| 2 | the same | 8 | 137,935 | 10,858 | 43 | the uptime | the message of `resolve --take`; the checker's |
| 3 | `c5fa9919` | 5 | 158,291 | 13,009 | 36 | 687 s | none |
| 4 | `31f43019` | 10 | 195,438 | 18,108 | 3 | 222 s | the checker's; one loop ended because its files were deleted by mistake |
| 5 | `cd8a1f46` | 12 | 229,758 | 22,392 | 7 | 139 s | two 503s of proxies; the checker's |
| **1001** | `c15ca6bf` | 6 | 129,251 | 10,787 | 4 | 145 s | none |
| **1002** | `024cfa09` | 9 | 163,707 | 14,484 | 2 | 264 s | none |
| **2512** | `024cfa09` | 5 | 111,093 | 8,490 | 0 | 27 s | none |

The last three ran after the freeze, and together had all 14 kinds of fault. Seed 2512 was chosen for the four kinds that the other two had not reached. **They precede `2e3ec9c4`, `f09e8e32` and every later fix**, which nothing independent has checked.
They had 655 steps of projects, 528 mounted trees, 3,817 probes of rights, 867 purges, 307 revocations, 149 kills of proxies and 72 of mounts. Each of their six erasures at every site was recovered whole, with 165 to 388 MB from parity.
Availability is checked only while no other site is repairing a disk fault, which left 6 intervals in those runs.

On [nine machines](power-loss-check-of-0.4.0.md), at `73cc7802`, the load ran through 12 power losses, two partitions and an erased site: 313,320 replies and 41,833 versions. No error was late, and the nodes' median lag of parity was 7 to 10 s.
Its 3,028 reported violations were all the checker's: 6 from a refused save, 16 from the access round's purges, and 3,006 because each audit had got only its own site's projects. So only one site read each project's trees there.

## Findings

| finding | state |
|---|---|
| Under load, `parity_lag_ms` stayed at the uptime on all nodes, and one node had 0.36 MB of parity after six minutes. The earlier fix had not removed that. | **Partly fixed** by `aad65c6a` and `0c892812`. After the freeze, sites without a disk fault stayed under 41 s, but one with several reached 264 s. Without load, parity settled in 7 to 12 s. It is a known issue without an expected-failure test: only `check_parity` on a starved machine shows it. |
| A new tag or branch, and an edit of the rules, gave each step a timeout of its own, so errors took 11 to over 15 s. | Fixed by `4d15f891` and `09c5aa94`. After the freeze, five errors of nodes took 10.5 to 13.4 s, at a load average near 200. Their cause is not established. |
| A proxy repeats a failed read at a second node, so its error took up to 15 s or more. | **Open**, with an expected-failure test. |
| `resolve --take` denied the conflict of a file that was renamed to two paths. | Fixed by `1871c622`, and checked. |
| A proxy once answered 503 "named no read scope", and once passed on the 503 of a node that was cut off. | Not changed: both ask for a retry. The first probably met a purge, and its advice to upgrade misleads. |
| On the nine machines, `save` twice refused one correct edit of a zip file as stale, among 2,928 saves. | Not reproduced in 1,144 further edits, nor in the last five local runs. `--trust-parents` passes it. |

## The promises, and what checked each

Names are the functions `check_NAME` of `tests/independent`. Each has corrupted records in `test_checks.py` or `test_project_checks.py` that make it fail.

| area | promise | check |
|---|---|---|
| saves | An acknowledged version is returned byte-identical by every node, and stored by every site, also after the loss of a site | `durability`, `contents`, `lookups` |
| | Concurrent saves are distinct versions, and the heads list all unmerged ones | `identity`, `heads`, `other_heads`, `logs` |
| | At most 16 deltas | `depth` |
| | A site shows its own saves, and all replicas converge | `heads`, `convergence` |
| | A lone site acknowledges nothing, and a refused save never appears | `isolation`, `refusals`, `invalid_requests` |
| | A repeated save is one version; uploads keep what they confirmed | `identity`, `uploads`, `valid_saves` |
| | A change is atomic, and a listing or feed is one state | `listings` |
| faults | Requests succeed while a node or another site is down | `availability` |
| | Errors are documented, and come within 10 s | `errors` |
| | A killed, erased, rolled back or damaged node recovers by itself | `recovery`, `durability` |
| parity | With a site lost, each other may lose a node | `durability` and `project_trees` after the erasures; `parity` requires decoded bytes |
| | It follows a save within a minute | `parity` |
| numbers | One number for each change, after its parents and predecessors; one tree for each number and time | `numbers`, `order`, `times`, `positions`, `trees` |
| | A tag has one owner and one manifest | `tags`, `tag_owners`, `workspace_tags` |
| locks | One holder, who gets the previous holder's save | `locks`, `releases`, `workspace_locks` |
| workspaces | No command, even a killed one, loses a content; status 0 means the right tree; a save is the working file on its base | `working_files`, `synced_trees`, `workspace_saves`, `workspace_versions` |
| | `resolve` is a three-way merge | `text_merges` |
| branches | A branch has its source's tree, and neither later alters the other; `switch` gives the other tree | `project_trees` |
| | A copied branch is incomplete until its last change | `branches` |
| merges | `merge` brings all unmerged changes, in any direction among four branches, follows renames and deletions, and brings nothing twice | `project_trees`, `project_commands` |
| shelves | A shelf is durable and unpublished; `--shelf` and `unshelve` give its files, also after merges | `project_trees` |
| | A repeated `shelve` gives the same shelf, and a deleted one is hidden | `shelves` |
| mounts | A mount of a number or tag has that tree, also after `--update`, through a proxy, from the cache, and in place of a killed one | `project_trees`, `mounts` |
| | A conflict gives `EIO`, and one dead node does not | `mounts` |
| | After a denial, revocation or purge it serves no unread file, even from the cache | `access_rules` |
| proxies | Its replies keep a node's promises, also after kills and damage to its cache | all of the above: the record treats it as a node |
| | Rights, revocations and purges apply at once, and a sweep erases purged bytes | `access_rules`, `rights`, `purges` |
| access | A confirmed rule, group edit or size policy decides every later request at every connected node; denials follow branches, made earlier or later, and shelves | `access_rules`, by 13 routes |
| | A token has only its prefixes, and none once it is revoked | `rights` |
| purges | Every connected node refuses the content, no other content is harmed, and no file of a node keeps its bytes | `purges` |

The merge model has one writer for each line, name and binary file, so every merge must give each its latest generation. Lines return to earlier values, so a wrong base gives a wrong tree.

## Checked by single scripts

- **The scrub of the parity's index.** After 277 bit flips in three nodes' index runs, a scrub and a restart, an erased node was rebuilt wholly from parity. Without the scrub, 66% was.
- **Mounts from shared subtrees.** Random histories with swaps of files and directories, links, modes, branches and a denied directory: 70 mounted or updated trees, of up to 5,662 entries, equalled the saved ones.
  In an earlier attempt with one of the two seeds, a mount was absent when `--update` followed. Its output was not kept, and 150 further mounts did not repeat it. One more attempt timed out.
- **`cluster upgrade`.** It restarted no node with a failing, older or missing binary, an invalid configuration, a dead node or a dead site. 114 saves that spanned two restarts all succeeded, the slowest in 1.1 s.
- **Changed tests.** All those that were read are as strict as before, except that `test_upgrade_command.py` now allows 120 s of retries. So no test shows that the default 15 s outlast a restart.

## What this check did not cover

The project's own tests cover most of these, but nothing independent did for 0.4.0:

- Membership changes, `mark-lost`, backups and restores. `check_operations` and `check_restores` exist, but no run used them; nor did one use `check_pending`.
- Full, hung or slow disks, failed `fsync`, wrong clocks, and lossy links. Power loss was covered only on the separate machines, at an earlier commit.
- An erasure at every site while saves or purges run.
- Merges with conflicts, concurrent merges into one branch, `cherry-pick`, `undo`, a killed `unshelve`, and whether `save` finds a real stale edit.
- Policies other than a size, `--passthrough`, and what a restricted token can infer.
- That sites exchange only deltas, and every figure of size or time. No file of a local run was above 18 MB.
- The upgrade from earlier releases, git import, the Python and Rust libraries, the web page, Blender, Windows and macOS.

## Errors of the checker

These made a run report violations that were none. Each was corrected, and the runs above are reported with their cause.

- A `verify` of 500 versions timed out in the client, or lost its connection, and counted as 500 lost contents. The audit now waits 120 s, and repeats a broken request.
- A save that was refused as a stale edit counted as stored. A locked edit that was never saved counted as a missing version.
- The 410 of a purged file in the access round, a proxy's own 504, a handshake that an overloaded node closes, and a branch of a denied file during an outage are all documented.
