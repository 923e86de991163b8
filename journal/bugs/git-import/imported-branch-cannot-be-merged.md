# `merge` refused imported branches

- **Found by** a model tester, on a real cluster.
- **Symptom.** It answered "no common ancestor" in both directions.
- **Cause.** An import records neither a branch nor a merge.
- **Fix.** If neither directory is a branch and both are imports, their last common commit is an edge of the graph. The branch point alone would undo what git had merged since. A stored record would need a change that is no commit, because the main line is saved first, and would not cover earlier imports.
- **Cost.** One request for each change of the branch, and for each of the other line since that commit. After crossed merges in git, only one of the common commits is the base. Lines without a common imported commit, such as two branches from different points, are still refused.
- **Test.** `imported_lines_merge_from_their_last_common_commit`, and the scenario `reports/imported_branch_cannot_be_merged`.
