# A branch of copies could be created inside another branch

- **Found by** a model tester, on a real cluster.
- **Cause.** Only the depot log checked the nesting, and a branch of copies has no entry there.
- **Fix.** The client checks the recorded branches before it claims the destination. A branch that an earlier run has begun can still be completed. It does not see other branches of copies, or one that is created at the same time.
- **Cost.** One request.
- **Test.** `a_branch_of_copies_cannot_lie_in_a_branch`.
