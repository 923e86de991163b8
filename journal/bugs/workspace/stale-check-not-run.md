# The check for stale edits did not run

A model tester found this in 0.3.0. A stale editor buffer passed through `resolve`, after a rename, after `resolve` had rewritten the file, and after a purge of its parent.

- **Cause.** Each path skipped the comparison or cleared its candidates.
- **Fix.** `resolve` refuses a suspected edit. A rename is compared with the versions of its old path. A written merge keeps its candidates and prints `reload`. The newest readable version replaces a purged parent.
- **Cost.** The first save after a merge or with a rename compares versions, as one after a sync does.
- **Tests.** `resolve_refuses_a_stale_edit`, `a_stale_edit_is_found_after_a_rename`, `a_stale_edit_is_found_after_resolve_rewrote_the_file`, `a_stale_edit_is_found_after_a_purge_of_its_parent`.
