# The check for stale edits misses some

The [measurement](../../decisions/stale-editor-buffers.md) of the check showed this. It is fixed only in part.

- **Cause.** Short runs of bytes count as noise, so the loss of a changed number or of one line gave no evidence.
- **Fix.** Text of up to 1 MiB is also compared by pairs of adjacent lines. An edit is stale if it has a pair that only the older version has, and none that only the newer has.
  On the whole corpus, `measure_descent` went from 669 to 642 misses of 2,506. Most of its files are binary.
- **Cost.** False alarms rose from 118 to 122 of 1,253. Taking back a colleague's whole edit by hand needs `--trust-parents` or `undo`, however short it is.
- **Line endings.** An editor that converted them, or trimmed trailing spaces, left no equal line. The lines are now also compared without those (`the_loss_of_a_line_is_found_after_an_editor_converted_the_line_endings`). The corpus was not measured again.
- **What remains.** If a stale edit changes every line that the colleague changed, or both append to the file, an edit of the newer version can give the same bytes, metadata and history.
  No client can tell the two apart, except by making every edit after a sync a conflict. In exporters' binary formats, a small edit among random ids needs a parser for each format.
  Parsers would not close it either: if both users add a mesh, the stale scene equals a synced one in which the colleague's mesh was reshaped.
- **Tests.** `the_loss_of_one_short_line_is_found`, and the expected failure `a_stale_edit_of_the_only_changed_line_is_found`.
