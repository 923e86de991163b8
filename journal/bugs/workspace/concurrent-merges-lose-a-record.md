# Readers ignored one of two concurrent merges, and took quadratic or exponential time

- **Found by** model testers, on real clusters.
- **Symptom.** Both saves passed. The branch then kept a change that its source had undone, or got an undone change again. Each overlapping merge slowed every later one, and a dozen rounds of crossing merges hung `merge`.
- **Cause.** Readers dropped the record of the overtaken merge, although the branch had its files. They walked the whole graph six times for each overlap, and built the bases of bases without memoization.
- **Fix.** The overtaken merge is a second base until the next merge, and its `save` asks for that one; see [the decision](../../decisions/branch-merges.md#the-record). Each tree of a base is built once, a search stops at its bases, and an older tree is compared with the next of its directory.
- **Cost.** The save of a merge waits for its number, and loads the graph again if another change came between.
- **Test.** `the_merge_after_two_concurrent_ones_gives_the_right_tree`, `branch::bases::tests`, `test_crossed_merges_cost_linear_bytes`, and the races of `tests/system/branches/test_random_graphs.py`.
