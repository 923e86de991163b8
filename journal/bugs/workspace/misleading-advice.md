# Three messages gave misleading advice

Model testers found them on a real cluster.

| command | said | now |
|---|---|---|
| `rm --force` of a file that was never saved | to run `save` | nothing |
| `unshelve --no-lock` in an outdated workspace | that the files had changed since | that they differ, and to run `sync` if they are outdated |
| `resolve` of the new path of a moved file with two heads | that it has no conflict | how to move it back, as for the old path, where the advised `revert` could drop an edit |

`resolve` still cannot merge such a file at its new path: its record of a merge belongs to one path. `unlock` after `shelve` still needs `revert` or `--force`, which it names, since the file is still unsaved work.

**Tests.** `rm_of_a_file_that_was_never_saved_advises_no_save`, `resolve_of_a_moved_file_with_two_heads_names_commands_that_work`, and the expected failure `resolve_merges_a_moved_file_with_two_heads`.
