# A save after an adopted merge had no parent

A model tester found this. A colleague saved the same decision first, `sync` adopted it, and the next edit became a second root.

- **Cause.** The record of the unsaved merge outlived it, so `save` took the new parent for one that only the merge had given.
- **Fix.** Any plan that gives a file another parent without a write ends its merge. It has no cost.
- **Test.** `an_edit_follows_an_equal_resolution_that_sync_has_adopted`.
