# Seeds of the workspace model that failed

**Found by** sweeps of `other_programs_and_reused_paths_lose_no_edit`. `seeds_that_once_failed_pass` runs the fixed ones.

| seed | check | cause | fix |
|---|---|---|---|
| 7101834 | an undone line is back | `resolve --into` wrote the new path and failed to remove the old one. Its repetition was refused, so the user saved the edit at both paths, and undid only one | [An atomic rename](failed-resolve-into-duplicates-edit.md) |
| 7002221 | a line is lost | The model's user, who must never choose a deletion, named an absent file with two equal heads. By the manual, that deletes it | The user counts contents instead of heads, and takes that edit |
| 7007171 | a file lost its content | The only missing line was the one that `resolve` writes for an overlap of common ancestors | The checker counts it as a marker |
| 7032556 | an undone line is back | The file had two names, which the checker exempts. It told them by their first lines, and the user had edited one of those | It tells them by their names |
| 6119644 | an undone line is back | Keeping a file against its deletion dropped the undo before that | [A merge with the last content](kept-file-drops-edits-before-deletion.md) |
| 9012732 | an undone line is back | As for 7101834, and `resolve` stored the copy without its source | [An atomic rename](failed-resolve-into-duplicates-edit.md) |

## Review of the three changes to the model

A model that had written none of them compared each with the code before it.

- **7002221** changes only the user, who now takes the edit wherever `resolve` would delete the file by the manual. No check changed.
- **7007171** exempts one exact line that no user writes. It is as strict.
- **7032556** is as strict, since users undo edits only in the seeds in which a name tells its file. But both forms exempted a file with several names entirely. Now one of its names must lack the undone line.
- The same commit made `check_save` skip every refused save. A later one narrowed that to the refusals that name `--trust-parents`.

## Seeds of the model of branches

Of 20,000 new seeds of `unfinished_merges_and_switches_lose_no_line`, two failed.

| seed | symptom | cause | fix |
|---|---|---|---|
| 31012642 | A merge was recorded without its deletion | `sync --exact` had excluded the file, and the `sync` that included it again was killed. A file without a state counted as deleted | `save` asks for the heads of such a file |
| 31015595 | An older merge was saved after a newer one | The model's graph had no nodes for the compared trees, unlike the client's | It has them |
