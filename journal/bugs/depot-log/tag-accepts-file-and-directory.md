# A tag or branch accepted both `x` and `x/y`

A model tester found this in 0.3.0. Both exited with 0, and no clone of the permanent tag was complete.

- **Cause.** Conflicts were checked for one file at a time.
- **Fix.** Both check the sorted paths, and with `--on-conflict newest` take the directory.
- **Cost.** Such a tag reads its tree twice.
- **Tests.** `a_file_that_is_also_a_directory_stops_a_tag_and_a_branch`.
