# The workspace's record of a lock differed from the cluster's

A model tester found this in 0.3.0. `edit` released a lock after a rebuilt state, `rm` relied on a broken one, `save` released that of a skipped file, and a copied workspace ended the original's.

- **Cause.** Each trusted the state without a check.
- **Fix.** A new state adopts the locks in its name. Commands check held locks before they write, and `save` keeps those of skipped files. The state records its root, and drops its locks if that root still has another workspace. A copy on another machine cannot be told from a move.
- **Cost.** One listing of locks in the first command of a workspace, and two before a command changes a file that is locked already.
- **Tests.** `a_rebuilt_state_keeps_its_locks`, `rm_changes_nothing_under_a_broken_lock`, `save_keeps_the_lock_of_a_file_that_it_skips`, `locks_move_with_a_workspace_but_are_not_copied`.
