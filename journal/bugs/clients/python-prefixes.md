# Python gave empty trees for some prefixes

Model testers found this in 0.3.0. A file as `prefix`, or a directory that a partial tag omits, gave no entries. `list_files("game")` was forbidden with the right to read `game/`. `list_locks` of a top-level file was empty.

- **Cause.** Trees and top-level locks appended `/`, the listing always asked for the file, and `is_partial` of a tag was not read.
- **Fix.** Trees ask for the text and keep whole segments, or for the directory if that is forbidden. A prefix that a partial tag does not cover raises. Locks are listed by the text too.
- **Cost.** A prefix without a final `/` also transfers the siblings that start with it. Without any `/`, a list of locks reads every partition.
- **Tests.** `test_prefix_is_a_file_or_a_directory_also_for_a_restricted_token`, `test_partial_tag_is_not_taken_for_the_whole_tree`, `test_locks_of_a_name_include_the_top_level_file`.
