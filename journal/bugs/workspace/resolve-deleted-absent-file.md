# `resolve` took every absent file for a deletion

A model tester found this in 0.3.0. It deleted a colleague's edit of a renamed file, a file that another program had moved, and files of a kept directory that were never synced.

- **Cause.** Absence alone was the decision, and the report of `resolve` lacked the hint for moved files.
- **Fix.** An absent file is deleted over an edit only after `rm` or by name, and never if it was moved. A file and a directory with one path are decided as two sides.
- **Cost.** Resolving a missing file by name scans the workspace.
- **Tests.** `every_edit_of_a_moved_file_reaches_its_new_path`, `a_move_by_another_program_is_no_deletion`, `a_file_that_was_never_synced_is_not_deleted`.
