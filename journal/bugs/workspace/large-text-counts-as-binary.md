# A text above 64 MiB counted as binary, and as free of markers

- **Found by** a model, on a production installation. `resolve` of a 65 MiB text dropped the colleague's edit with status 0. A 25 MiB text whose conflict made it 75 MiB was saved with its markers.
- **Cause.** One `None` meant both "binary" and "too large".
- **Fix.** `classify_content` streams a working file of any size. `resolve` refuses a text that is too large to merge, unless `--take` or `--force` decides.
- **Cost.** While a merge is unsaved, `save` reads a changed file above 64 MiB up to its first NUL byte. It no longer reads a smaller binary file whole.
- **Tests.** `a_text_above_the_limit_is_resolved_only_by_a_decision` and `markers_in_a_text_above_the_limit_are_not_saved` in `crates/cli/tests/workspace/merges.rs`.
