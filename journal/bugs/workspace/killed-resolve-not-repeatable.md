# A killed `resolve` could not be repeated

A model tester found this in 0.3.0. Each repetition of `resolve --into`, or of `resolve` for a file and a directory, exited with 1.

- **Cause.** It refused the unsaved rename, or missed the shown head, that its first run had left.
- **Fix.** It recognizes the moved edit and saves it, keeps a taken head shown, and accepts its own stored change.
- **Cost.** None.
- **Tests.** `a_killed_resolve_of_a_moved_file_or_of_a_directory_can_be_repeated`.
