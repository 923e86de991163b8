# `sync --change` dropped an unsaved reversal

- **Found by** a model tester.
- **Symptom.** A user removed a line and a file, synced to the change before them, and synced back. Both returned, with status 0.
- **Cause.** A working file that equalled the target took that version as its parent, even an older one, and so counted as unchanged.
- **Fix.** A sync to a fixed tree keeps such a file as unsaved and exits with 3, unless the target's version descends from its parent. That holds also for a target with the parent's value, from which a second sync could otherwise go forward to the reversal. `--exact` still discards it.
- **Cost.** One more `stat` of each file that moves by several versions, and a log if it has unsaved work. An unsaved deletion of a file that a tag lacks still gives status 3.
- **Test.** `an_unsaved_reversal_survives_a_sync_to_the_tree_that_equals_it`, `a_pinned_sync_moves_the_parent_of_unsaved_work_only_forward`.
