# Audit of the changed tests

A fault test may only be replaced with one as strict. A model that had written none of the product read the changes to existing tests from `2cda479` to `d0798c4`:
the simulation's checkers, workload and scenarios, the workspace model, and the integration and acceptance tests. It did not read the benchmarks.

## Weaker

| commit | change | state |
|---|---|---|
| `5d70712` | The scenario of three full replicas ran one seed instead of six. | Seeds 0 to 11 pass, in about 8 s each, so it hid no failure. `7c49652` restores the six. |
| `02517fd` | The simulation counts a site as knowing a lock only if it has both granted and listed it; before, either sufficed. So it checks no other site. It now also checks runs with power cuts, which is stricter. | `232f9e9` checks every granting site again, and [4 of 100,000 seeds fail](independent-check.md#final-run-on-d0798c4). A site that has only listed the lock is covered only by the independent check. |
| `3c1dad6` | While a late save was pending, the workspace model did not check that `sync` and `revert` make no unsaved work. | `a693e6d` exempts only that save's paths. |
| `4816038` | After an altered forwarded byte, a token delta may cross the WAN in four halves instead of three. | A cost in bytes; no answer is affected. |

## As strict

- `30c1170`: a save now releases its locks with its change, so the test of a lost release first saves with `--keep-open`. It keeps every assertion, and a new test covers the new path.
- `3c1dad6` seemed to let a lockable file end with two names. That was a misreading: the exemption only ever held text files.
- `29588d9` added `--allow-busy` to the test of torn saves. Without it, the saves would be refused before they could race.
- The workspace model's scenarios use seed 3 instead of 1, which now selects late saves and the detector of stale edits. Seed 3 has the settings that seed 1 had.
- The exit statuses that changed (4 for an unconfirmed purge or a lock after a lost request, 3 for a partial tag) are still compared exactly.
- Two scenarios of deadlines and the test of an arriving snapshot moved to other files, with their limits.
- Two unit tests of eviction became one, with the code that they test.
