# Checks of the upgrade to 0.4.0, of earlier bugs and of the installation

## Kills during a migration

The upgrade tests killed the first start after 5 ms to 1 s, on one directory. That can miss a step, and each start continued from the last one's progress. No test killed
the conversion of a workspace, or the first run in a backup of 0.3.1.

| option | decision |
|---|---|
| `strace -e inject=…:when=N` | Rejected by reasoning: it counts for each thread and each system call, so a pool's steps are skipped. |
| **A preloaded library that counts syncs, renames, removals and positional writes in all threads** | Chosen. Each N starts from a copy of the released data. |

All three nodes get the same N, so that no intact site repairs what a migration has lost. One run had 97 kill points for the nodes, 79 for the backup and 13 for the workspace.
None lost anything. A kill keeps the page cache, so this says nothing about a power loss; the simulation and the store's crash tests cover that, but not on data of 0.3.1.

Those tests have one node at each site and a small index. So one manual run had two sites of three nodes, 40,816 versions and a memtable of 200 KB. It killed all nodes 13 times, 0.1 to 13 s after their start, during
the index's rebuild and the first parity. Afterward the listing and the changes were equal, `verify` passed, and a workspace with an edit saved it.

## Programs of 0.3.1

One script ran 66 commands and 13 requests on both releases, and compared exit statuses, the paths and types of all JSON fields, metrics with their labels, the options of every command,
and the OpenAPI documents: 3,777 facts. No option, metric or exit status differed. The changelog lacked two of the differences: the route `GET /v1/purges/existence`, and the attribute `branch_origin`
of a branch's files. The first scrub now starts after 10 s, so `last_scrub_time` is null for that long, which its type already allowed.

## The scripts of earlier bugs

252 scripts and their 14 options gave 266 runs, of which 256 passed. Of the others:

- Six fail in their set-up, which needs a route, an upload without a hash, or a purge by path that is gone. They pass with the same checks and a changed set-up.
- One needs a disk without a free byte, and one an unseen write in the working file instead of `.deltastore/replaced/`. `tests/scenarios` has their replacements.
- One is the known issue of stale edits.
- One failed in 3 of 6 runs at a load average above 170, since `save` found the file open for writing. Its threads write files and fork, so a child can hold the descriptor. With the write in a child process, 4 of 4 runs passed; that supports the explanation, but does not prove it.

On c15ca6bf the same scripts failed, except the last, and all changed set-ups passed. Of 184 controls, 177 passed. Five of the others have the set-ups above, and the script for stale edits has no control. The seventh shows that
`resumed_upload_saves_truncated_content` now passes only because a save without a hash is refused, which is the fix of its bug.

## The installation

In fresh clones, `scripts/demo`, the README's commands, `cargo install` from the path and from a `file://` URL, and `scripts/build-release` worked. Nine nodes from the archive ran as an unprivileged user with TLS, on one machine
and with other ports; systemd and the `sysctl` steps were not run. The archive lacked the changelog, to which its manual links. A first install from git failed to compile, because it shared a target directory with an older
checkout, whose crates Cargo took for fresh.

## The manual

It had 32,374 words. The largest repetition was the layout of the index and the table of its keys, 1,000 words that module headers also have; the table already lacked a key. Only the log is needed to read a store.
The pages for artists gave about 100 words: they repeat little.

## Code for earlier releases

The code for clients of 0.3.0 is gone. `Deltastore-Accept` and `Prefer: messages-once` stay, because 0.3.1's manual has them. Only `workspace` has a `migration` module. Old data still has cases in live paths:
files without a trailer, changes of format 1 without a number, operations without an id, shared locks of top-level files, layouts without recoveries, and imports of 0.1.0. The trailers would make the first start read every large file,
and the others are in immutable records or replicated state, which a node cannot convert alone. That is reasoning; no conversion was tried.
