# `blame` credited merged lines to the merge

- **Found by** a model tester, on a real cluster.
- **Symptom.** If both branches had edited a file, the source's lines got the merge's change and author.
- **Cause.** A version that was merged by lines names no source; only its change records the merge.
- **Fix.** `blame` finds that record, and passes the remaining lines to the source's version. So it also covers stored merges. Naming the source in the version would have made it a copy for file identity and for the stale-edit check.
- **Cost.** One request for each directory of the path. A token that may not read both branches whole still gets the merge, and `log` still omits the source.
- **Test.** `blame_follows_the_lines_of_a_merge_into_its_source`, and the scenario `reports/blame_credits_merged_lines_to_merger`.
