# The check for stale edits guessed a parent, and ended too early

- **Found by** a review of 0.3.1.
- **Symptom.** A colleague's edit left the head with status 0: after five syncs, after another program's saved edit, after a new `init`, if the buffer repeated one of two edits, or if the edit of a Blender scene was small. A merge undid a deliberate reversal.
- **Cause.** Only the four latest versions were recorded, until the first saved edit, and the closest became the parent. Only bytes were evidence.
- **Fix.** `save` refuses instead, uses access times and `--loaded`, and keeps the oldest version. See the [decision](../../decisions/stale-editor-buffers.md).
- **Cost.** A suspected file stops the whole save. The first four saves of a small file after a sync compare versions, instead of one.
- **What remains.** Equal bytes, access times and history can come from a stale buffer and from a deliberate edit: if the new file was read, and both users changed the same lines or one changed the other's back. Only the editor knows.
  The expected failures are `a_stale_edit_of_the_only_changed_line_is_found` and `a_merged_line_can_be_changed_back`.
- **Tests.** `crates/cli/tests/workspace/stale_edits.rs`; its test with a live Blender needs `--ignored`.
