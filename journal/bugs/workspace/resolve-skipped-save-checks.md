# `resolve` stored what `save` refuses

A model tester found this in 0.3.0. It stored half-written, ignored and UTF-16 pattern files, and mass deletions. Conflict markers passed once their file had another path.

- **Cause.** `resolve` built its entries without the checks, and markers were looked for only at their first path.
- **Fix.** Both commands call `select_unsaved_files`. While a merge is open, every saved text is checked for markers.
- **Cost.** `resolve` scans its files once more.
- **Tests.** `resolve_refuses_the_files_that_save_refuses`, `conflict_markers_are_refused_at_another_path`.
