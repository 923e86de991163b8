# Denials were copied into every branch, in one pass and for each token

- **Found by** model testers, on real clusters.
- **Symptom.** A denied file was readable in a branch whose mapping was older than that of its source. Past 100,000 copied keys, whole branches were denied. Each token cost 9 MB with 50 denials and 200 branches, and `changes` timed out. Fifteen nested mappings hung every node. A branch lacked the pattern files above a grant.
- **Cause.** The rights were expanded into keys and ranges, whose number is the product of denials and branches. The store then searched each change once for each range.
- **Fix.** A path is mapped back to its sources when it is checked; see [the decision](../../decisions/path-filters.md). The store tests the files that it finds, and seeks past excluded runs. Pattern files follow from the effective rights.
- **Cost.** A replica's request has a filter in place of ranges, which changes the peer protocol. Feed cursors of restricted tokens expire once. A request that runs while its user gains a right gets 503 and is repeated, as after a loss. A workspace asks for its rights with a poll, not with `whoami`.
- **Test.** `auth::rules::model_tests`, `pattern_files_above_a_grant_govern_its_branches`, and `tests/system/access/test_changing_rights.py`.
