# An edited copy changed the parent of its source

A model tester found this. After `cp a b`, a `b` that resembled an older `a` gave a correct edit of `a` a conflict.

- **Cause.** The check for stale edits took every source for a rename.
- **Fix.** A source that is still at its path is not one.
- **Cost.** None.
- **Test.** `an_edited_copy_does_not_change_the_parent_of_its_source`.
