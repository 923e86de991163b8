# `resolve` dropped the parent of an edit that only a deletion succeeded

- **Found by** the model, in seed 20,021,552.
- **Symptom.** A line that a user had undone came back in a later merge.
- **Cause.** One deletion had ended both the user's parent and a colleague's concurrent edit. `resolve` merged that edit into the unsaved undo, and stored the result with the colleague's version as its only parent. So the history did not show that the line had been removed.
- **Fix.** The parent counts among the merged versions if it is a last content of the deletions, and no other merged version descends from it.
- **Rejected.** Always adding the parent, as `save` does: it gives every ordinary conflict with a deletion a redundant one.
- **Cost.** None; the history was already fetched.
- **Test.** `seeds_that_once_failed_pass`
