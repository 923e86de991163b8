# A commit with a future time gives all later ones the import's time (open)

- **Found by** a model tester, on a real cluster.
- **Symptom.** `--at` shows none of the later commits, and nothing warned.
- **Cause.** The log limits a time to the present, and times never decrease. The check for later times expected the future one, and so found none. That check is fixed, so the import warns.
- **Tried, and reverted** (`experiments/imported-merges/future-commits.patch`). Such a commit got the time of the next one as its `merge_time`. The plan then depended on the clock. A second model tester overlapped two runs that planned before and after the author time: they stored the commit and its successors twice, with two heads.
- **Not tried.** Comparing with the next commit's times needs no clock, but also matches rebased commits, or those before a commit from a slow clock. It would change their plan, and so break overlaps with runs of earlier releases.
- **Test.** The scenario `clients/import_of_future_commit_replaces_later_times` checks the warning, and with `--exact` is an expected failure. `branches/overlapping_imports_duplicate_future_commit` shows the duplicates.
