# A decision about a file's path, mode or content dropped another of them

A model found these by reading the code; each took only plain use.

| symptom | cause | fix |
|---|---|---|
| `--take ours` for two renames dropped the source's merged edit, and so did a blocked rename | The whole saved file was restored | Only the path is decided |
| `--take theirs` dropped our executable bit | A side supplied both content and mode | It supplies only what conflicts |
| A file that both had added lost the source's executable bit | The empty base had the source's mode | It has the regular mode |
| Taking a source with `x` and `x/y` dropped both | Two arrivals cancelled each other | Such a source is refused, like one with unmerged heads |
| A deletion was dropped if we had rewritten a file that both had added | The rewrite counted as another file | Against a deletion it is an edit, so they conflict |
| A merge tool got wrong sides if the conflict had a line `=======` | They were parsed from the markers | They are the saved versions. An edited file is parsed, and refused if that is ambiguous |

**Cost.** Replacing a file without a rename while the source deletes it is now a conflict, as in git.

**Tests.** `crates/cli/tests/workspace/branches/decisions.rs`.
