# A stale edit passed after a rename whose new path had two heads

- **Found by** a model tester, with random commands on a real cluster.
- **Symptom.** `sync` removed the old path, `resolve` wrote the new one, and an editor wrote its buffer of the old path there. `save` exited with 0.
- **Cause.** The record of replaced versions followed a rename only within one plan.
- **Fix.** A write that creates a file at a path with shown heads continues the record of a removed path with the same file id.
- **Test.** The scenario `branches/stale_edit_passes_after_rename_with_conflict`.
