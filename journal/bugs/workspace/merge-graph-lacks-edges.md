# The graph of merges lacked four kinds of record

- **Found by** model testers, on real clusters.

| symptom | cause | fix | test |
|---|---|---|---|
| A restricted user's merge omitted a change for good, and repeated an undone one. | The client added the edges of copied branches, and could not read a hidden one. | The node adds them, also for a subdirectory of such a branch. | `a_hidden_branch_of_copies_counts` |
| The same, after a merge into a subdirectory. | The ancestry had no edge below a directory. | That subdirectory gets a base of its own. | `a_merge_into_a_subdirectory_counts_for_the_whole_branch` |
| Merging a branch of `--on-conflict newest` back deleted the file `x` beside `x/y`. | The base had the file that the branch had left out. | The edge names such files. | `a_file_that_a_branch_has_omitted_is_no_deletion` |
| `cherry-pick` applied a merge of branches without `--force`. | It never read the graph. | It does. | `a_merge_of_branches_is_picked_only_with_force` |

- **Cost.** `GET /v1/ancestry` reads the first change of each directory that is no inherited branch, and of those above it. Each merged subdirectory costs another graph. `cherry-pick` sends one more request. A merge through a 0.4.0 node is refused.
