# A stale edit passes after a rename whose new path has two heads

**Open.**

- **Found by** a model tester, with random commands on a real cluster.
- **Symptom.** `sync` removes the old path, `resolve` writes the new one, and an editor writes its buffer of the old path there. `save` exits with 0.
- **Cause.** The record of replaced versions follows a rename only within one plan.
- **No fix was tried.** `resolve` would have to search the ancestors of the heads for the old path.
- **Test.** The scenario `branches/stale_edit_passes_after_rename_with_conflict`, an expected failure.
