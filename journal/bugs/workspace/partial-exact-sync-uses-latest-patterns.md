# An exact sync of a part deleted files that its tree ignores

- **Found by** a model, from reading the code.
- **Symptom.** `sync --exact --change N DIRECTORY`, or a sync to a tag that differs from its number's tree, deleted outputs that an ignore file above them ignores in that tree.
- **Cause.** The ignore files above the synced paths stayed the latest, also those inside the workspace.
- **Fix.** The state keeps that tree's files with the pin. They apply to the pinned paths in addition to the latest ones, which the rest of the workspace still needs.
- **Cost.** Up to three more round trips for such a sync, and a new setting in the state.
- **Test.** `an_exact_sync_of_a_part_or_to_a_tag_keeps_what_that_tree_ignores_above_it`.
