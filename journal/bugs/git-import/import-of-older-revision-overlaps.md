# An import of a merged revision overlapped one of the merge

- **Found by** a model, from reading the code.
- **Symptom.** Commits were stored twice, and numbered trees differed from git.
- **Cause.** The later run had the commits on its main chain, and the earlier one gave them `merge_time` and another order.
- **Fix.** A run claims its tip, and after its checks each merged commit. If its tip is taken, it saves nothing. If a merged commit is another run's tip, it plans again with that on its main chain.
- **Cost.** One claim for each run and each merged commit, 32 at a time. After an abandoned import of a merge, the merged revision cannot be imported alone to that prefix.
- **Tests.** `an_import_keeps_the_order_of_a_running_import_of_a_later_merge`, `an_import_plans_again_if_one_of_its_second_parent_starts_during_its_checks`.
