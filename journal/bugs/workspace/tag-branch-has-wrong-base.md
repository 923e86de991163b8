# A branch of a workspace's tag gave merges a wrong base

- **Found by** a model tester, on a real cluster.
- **Symptom.** A merge into the branch reverted a fix that only the tag had, `merge` answered "has all changes" while one was missing, and `changes --unmerged-into` omitted that change.
- **Cause.** The graph filed the tag under its directory and number, so every branch of that number got the tag as its tree.
- **Fix.** The tag is a node of its own, and a side that has only a part of it gets that part as its base; see [the decision](../../decisions/branch-merges.md#tags). Nothing new is stored, so older branches have it too.
- **Cost.** Loading a graph with such a branch compares the tag with one or two numbered trees, and sends one or two requests for each differing file.
- **Test.** `a_branch_of_a_tag_*`, `a_tag_is_a_base_as_far_as_the_other_side_has_it`, and `tests/system/branches/test_random_graphs.py`.
