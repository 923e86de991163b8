# A moved merge lost its ancestors

The workspace model found this (seeds 901620, 903908, 907340, 909230, 909872 and 1004016). A line that a colleague had undone came back without a conflict.

| cause | fix |
|---|---|
| A rename has one source, so `mv` or `resolve --into` of an unsaved merge made the merged lines the user's own | The record of the merge moves with the file. If the file still has the merged edits, their heads are parents of the version that ends the old path, and count as ancestors of the new one |
| `sync` moved the old path onto the undo, and `--into` chose the undo as a parent, because it equals the file's first parent | Neither compares values if a merge is unsaved |
| `resolve` took a file that another program had moved for one without ancestors | It asks for a `save` first |
| `mv` after a killed `resolve --into` dropped the parent at the destination | It asks for a `save` first |

- **Cost.** `resolve` of a new file scans the workspace. No format changes.
- **Tests.** `an_undo_survives_the_rename_of_an_unsaved_merge`, and `tests/model/ancestry.rs`. The model no longer exempts the lines of a moved merge.
