# Two replies between nodes could exceed a message

- **Found by** reading; neither was reproduced on a cluster.
- **Cause.** A commit's vote listed all other heads of its files, 16 bytes each. The export of a log for a backup had both a page of entries and the undecided ones, and another site's export had a fixed timeout of 4 s.
- **Fix.** Above 2,000,000 other heads, each file reports an equal share, at least 20. The export returns entries and votes in separate replies, and waits while they move.
- **Cost.** The reply to such a save lists only some of each file's other heads.
- **Test.** `other_heads_of_the_largest_change_fit_into_a_message` and `log_is_exported_while_a_page_and_the_undecided_entries_together_exceed_a_message`.
