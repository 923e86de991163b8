# A repeated import forgot an empty branch point

A model tester found this in 0.3.0. The second run saved the main line's older commits to the branch.

- **Cause.** Only versions mark the branch point, and an empty tree has none.
- **Fix.** Without a mark, the point is found from the first imported commit.
- **Cost.** None.
- **Tests.** `a_branch_from_an_empty_tree_keeps_its_branch_point`.
