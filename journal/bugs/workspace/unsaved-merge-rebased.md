# `sync` moved an unsaved merge onto an undo

The workspace model found this once its users could undo. A colleague undid an edit that the user had merged but not saved. The next `save` brought it back without a conflict.

- **Cause.** `sync` gives unsaved work a new parent of equal content, but a merge also derives from its other heads.
- **Fix.** An unsaved merge keeps its parent.
- **Cost.** That `sync` exits with 3.
- **Tests.** `an_unsaved_merge_does_not_move_onto_the_undo_of_its_other_head`.
