# Four seeds of the workspace model fail

**Found by** a sweep of 120,000 seeds from 7,000,000 of `other_programs_and_reused_paths_lose_no_edit`. The first three also fail at 12380dd; the fourth was not run there. No fix was tried, and none has an expected-failure test yet; `DELTASTORE_MODEL_SEEDS=7002221..7002222` runs one.

| seed | check | first reading of its trace |
|---|---|---|
| 7002221 | a line is lost | An editor writes its earlier text over conflict markers. Another program moves the file, and `resolve` of the old path then deletes the heads that have the line. The history keeps it. |
| 7007171 | a file lost its content | The markers had a base with `-------` separators, which the checker does not list as markers. The checker may be wrong. |
| 7032556, 7101834 | an undone line is back | Not read. Seed 6119644, an expected failure, fails the same check. |
