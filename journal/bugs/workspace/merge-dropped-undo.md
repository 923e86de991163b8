# A merge brought back an undone edit

A model tester found this in 0.3.0. It took a rename between the edit and its undo, `resolve --into`, or a head with the content of the working file's parent.

- **Cause.** Versions were identified by hash, and a copy from another path hid its parent from the search for a base.
- **Fix.** `plan/ancestry.rs` decides by ancestry. An exact copy of an ancestor keeps its parent, and an equal head contributes its ancestors. An undo of a file that may be text is stored as an ordinary edit, because an edited copy cannot be told from another file that was moved there.
- **Cost.** `resolve --into` leaves a second head more often, which another `resolve` merges. That undo uploads a delta.
- **Tests.** `an_undo_across_a_rename_survives_a_merge`, `a_head_with_the_content_of_the_parent_is_merged`.
