# What the workspace model can see

Each rule was reverted by an early return from the named functions. The counts are failing seeds of `other_programs_and_reused_paths_lose_no_edit`, of 2,000. Without a mutation, none fails.

| rule | mutation | failing seeds | failing scripted histories |
|---|---|---|---|
| Bytes that no version has are kept | `check_replaceable` accepts every file | 0; 33 of 200 in `random_commands_and_kills_keep_every_rule` | 1 |
| A head is a parent only if it was merged | `classify_text` calls every merge complete | 113 | 1 |
| An absent file is not always a deletion | no `check_absent_files` | 173 | 0 |
| Every command runs the checks of `save` | no `check_working_files` or `check_savable` | 10 | 1 |
| Identity is not a path or a hash | no `list_chained_renames`, `may_be_reused`, or replacements in `Ancestry` | 2 | 3 |

At first no seed failed for the fourth rule. So one seed in 199 now runs `resolve` on files that a program is still writing; each such command waits a second.
The fifth rule rests mostly on the scripted histories.

Fresh seeds of that test still found a loss after each round of fixes: 2 in 70,000, and then 1 in 50,000. All three are fixed. The goal of 200,000 seeds on the final code is not reached.

Of about 70,000 further seeds, one [lost a line](../bugs/workspace/new-file-inherits-vacated-path.md), and two ended with an undone one. Seed 6123570 is [fixed](../bugs/workspace/edit-over-deletion-loses-parent.md).
So is [seed 6119644](../bugs/workspace/kept-file-drops-edits-before-deletion.md).
