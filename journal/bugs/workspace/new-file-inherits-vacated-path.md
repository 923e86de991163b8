# A new file took the history of a vacated path

- **Found by** seed 6305665 of `other_programs_and_reused_paths_lose_no_edit`.
- **Symptom.** After `mv a b; mv new a; mv a c`, `save` stored both `b` and `c` as successors of `a`. When the two were merged later, the lines of `a` that `c` never had counted as deleted, and left the head.
- **Cause.** `mv` and `cp` took the parent that was recorded at the source path, although its file had been moved away.
- **Fix.** A file at a path that `rm` or `mv` has vacated has no source. `save` still matches equal content.
- **Cost.** None.
- **Test.** `a_new_file_that_passes_through_a_vacated_path_gets_no_source`.

A model tester found that this also cut the history of a file that had returned after `rm`, as from the trash. The mark of `rm` now ends once a command finds the
parent's value at the path (`a_file_that_has_returned_after_rm_keeps_its_history`).
A tester of that fix found that it also hid a stale edit: after `mv a b`, an editor's write to `a`, `rm b` and `mv a b`, the file had no versions to be compared with.
A file at a vacated path now lacks a source only while the earlier file continues at another path (`a_stale_edit_at_the_old_path_is_found_after_a_repeated_rename`). For that, `mv` and `cp` read the state's unsaved renames.
