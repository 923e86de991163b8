# A commit with a future time gave all later ones the import's time

- **Found by** a model tester, on a real cluster.
- **Symptom.** `--at` showed none of the later commits, and nothing warned.
- **Cause.** The log limits a time to the present, and times never decrease. The check for later times expected the future one, and so found none.
- **Fix.** Such a commit gets the time of the next one as its `merge_time`. A claimed tip does not, so overlapping runs save the same changes; the commits of later runs then get the warning. Giving it the previous number's time in the leader would show it before commits that were really current.
- **Test.** `a_commit_with_a_future_time_is_shown_from_the_time_of_the_next`, and the scenario `clients/import_of_future_commit_replaces_later_times`.
