# The independent check of catalog format 3, the scheduler and the cache

A model that wrote none of the code set up these runs: nine nodes at three sites, as processes in a network namespace, with development builds on a busy machine.
The last run and this evaluation were made by an author of some of the fixes, with that set-up unchanged. No check was loosened, and no run was repeated.

| run | code | faults | size | result |
|---|---|---|---|---|
| recorded HTTP load, with a check of each `file_id` | with the scheduler, before the second stale fixes | 31, among them old and empty disks, one-way cuts and resets | 100,768 requests; 24,572 acknowledged versions | One check flags three replies of 413 to a staging request of 31 MB, which exceeds the limit of 16 MiB. |
| `tests/independent`, with workspaces and real-size files | the same | 10 | 21,021 replies; 2,776 versions | 38 of 39 checks are clean. |
| the same, 120 s | `f5c83229` | 23 | 72,896 replies; 11,003 versions | 36 of 39 checks are clean. |

No acknowledged version was lost, and no wrong byte was returned. An erased site repaired 303 MB in 18.6 s under load.

- **`check_isolation`** flags four isolations of 0.3 to 1.2 s in which no client wrote. They test nothing; the longer ones were clean.
- **`check_identity` and `check_workspace_versions`** flag one repeated `resolve` that made two versions. The first run stored its merge, printed a new head from another site, and was killed before it exited.
  The second merged that head, as the manual says. That head merged a subset of the same parents, so the content did not change. The checks assume one version for each repeated command, which seems too strict here. They are unchanged until a second reader agrees.
- In the second run, `pending_replication` was once not 0 at every node within 60 s of a disk fault, under load. It was 21 s later. The cause was not examined.

Use by hand found [two faults of the cache](../bugs/clients/cache-owns-common-directory-name.md), and before that [those of the stale check](../decisions/stale-editor-buffers.md#builds-look-like-editors).
[The second tester's own report](independent-check-of-format-3-final.md) has two more runs on `f5c83229`, and its check of those fixes.
