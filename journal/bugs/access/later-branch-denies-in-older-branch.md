# A later branch into a source denied paths in the source's older branches

- **Found by** a model tester, after [the rights became a graph](../../decisions/path-filters.md). No release had it.
- **Symptom.** `release` is a branch of `main`. After a denied `vendor/sdk` was branched to `main/sdk`, `release/sdk` was denied too, although it had inherited nothing there.
- **Cause.** A link names a directory, not its tree at a number.
- **Fix.** The later branch records that the older ones omit it, and a save that could bring its files there ends that; see [the decision](../../decisions/later-branches.md), which has the costs.
- **Still open** after such a save, for a later branch that 0.4.0 created or that was created beside a silent node, and for an older branch that is imported or copied. Each errs towards denial.
- **Test.** `tests/system/access/test_later_branches.py`, whose last two tests are expected to fail, and `rights_equal_those_of_a_naive_model_for_branches_that_omit_later_ones`.
