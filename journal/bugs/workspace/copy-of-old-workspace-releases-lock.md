# A copy of a workspace of 0.3.0 released the original's lock

- **Found by** a model tester.
- **Symptom.** `revert` in the copy ended the lock, if no command of 0.3.1 had run in the original before it was copied.
- **Cause.** That state has no root, by which a copy is recognized.
- **Fix.** The first command that uses such locks takes the root from their holder's name, and forgets them if another workspace there has the same grants.
- **Cost.** One listing of locks, once.
- **Test.** `test_locks_of_the_release_move_with_a_workspace_but_are_not_copied`.
