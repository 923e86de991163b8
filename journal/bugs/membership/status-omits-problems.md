# `cluster status --wait` ends although a purge is missing or no site can save

- **Found by** a model tester.
- **Symptom.** It exited with 0 while a node still served a purged content, and with one active site.
- **Cause.** It compared a node only with its own count of purges, and never counted the active sites.
- **Fix.** Both are problems in its list.
- **Cost.** `--wait` does not end while only one site is active.
- **Test.** `test_status_names_a_node_that_has_not_heard_of_a_purge` and `test_erased_node_starts_from_the_layout_that_it_wrote`.
