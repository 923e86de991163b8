# A commit with a future time gave all later ones the import's time

- **Found by** a model tester, on a real cluster.
- **Symptom.** `--at` shows none of the later commits, and nothing warned.
- **Cause.** The log limits a time to the present, and times never decrease. The check for later times expected the future one, and so found none. That check is fixed, so the import warns.
- **Tried, and reverted** (`experiments/imported-merges/future-commits.patch`). Such a commit got the time of the next one as its `merge_time`. The plan then depended on the clock. A second model tester overlapped two runs that planned before and after the author time: they stored the commit and its successors twice, with two heads.
- **Fix.** The same `merge_time`, but the runs agree on the clock's verdict. For each commit of the main chain with a later time than the next one, which no clock decides, a run claims whether that time lies ahead, and plans again if the first claim differs.
- **Cost.** One claim for each such commit. A run of 0.4.0 that overlaps a new one can store a future commit twice.
- **Rejected.** Comparing with the next commit's times needs no clock, but also matches rebased commits, or those before a commit from a slow clock. It would change their plan, and so break overlaps with runs of earlier releases.
- **Test.** The scenario `clients/import_of_future_commit_replaces_later_times` with `--exact`, and `branches/overlapping_imports_duplicate_future_commit`.
