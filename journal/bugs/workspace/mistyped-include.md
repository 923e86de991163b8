# A mistyped `--include` emptied the workspace

- **Found by** a model tester.
- **Symptom.** `sync --include art/texture` deleted every unmodified file with status 0, and warned that the prefix had no files.
- **Cause.** A path without files only got a warning, after the sync.
- **Fix.** `sync` and `clone` refuse a new included path before they change anything, unless the target or the heads have a version under it, or the workspace has that directory. Asking only the target would break a build of a change that precedes the directory.
- **Cost.** One listing for each new included path that the target lacks.
- **Test.** `an_include_that_matches_nothing_is_refused_before_any_file_changes`
