# With two damaged records, a restore started an intact branch from an older tree

- **Found by** a model tester, with a flipped bit in each of two unrelated branches, before and after the intact one. `clone` gave the files of an earlier change, without the branch's own edit, and the restore named neither.
- **Cause.** The numbers that no intact record explains all went to the first lost entries, so the changes after those got original numbers that were too high. Lost entries at the end of the log did not count as a loss at all.
- **Fix.** Each change gets a lower and an upper bound of its original number. A branch is restored only if both select the same source. Otherwise it is dropped, with the branches made from it, and the report names it (`dropped_branches`).
- **Cost.** Such a branch is lost although its records are intact. The source's digest cannot decide, because it covers the lost records. A manifest without last numbers gives no upper bound, so one loss can suffice there.
- **Tests.** `lost_records_take_the_numbers_that_no_intact_one_explains`, and the scenario `operator/twice_damaged_restore_gives_branch_older_source`.
