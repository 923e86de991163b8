# A buffer from before `resolve` passes if its own edit was the larger one

**Open.**

- **Found by** a model tester, on a real cluster.
- **Symptom.** `resolve` merges a colleague's line into three unsaved ones. The editor then writes its earlier buffer, and `save` drops that line with status 0.
- **Cause.** The record has the old parent, but not the unsaved text that the merge replaced. The user's own lines thus count as kept parts of the change.
- **No fix was tried.** The record needs that text, or the merged head, which changes the state's format.
- **Test.** The scenario `branches/stale_edit_passes_after_resolve_of_larger_edit`, an expected failure.
