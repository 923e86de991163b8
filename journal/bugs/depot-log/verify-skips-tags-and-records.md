# `verify` checked neither tags nor other sites' records

**Found by** tester 15, who followed the procedure for damaged data at two sites.

**Symptom.** `verify` exits with 0 although one site's copy of a tag's list of files, or of a version's record, is damaged. Replacing a disk at the other site then loses it.

**Cause.** `verify` listed only users' files, and looked each record up once, at any replica.

**Fix.** The replicas of each site read the record, which starts their repair, and a majority must return it. Without a prefix, the command also rebuilds each tag's stored lists, through the new field `tags` of `POST /v1/verify`. Tester 16 then found that purged versions were skipped, whose lost record drops its descendants; their records are read too.

No user's path names the depot log or the records of tokens and purges, so a damaged revocation was still lost. With an admin token and no prefix, `verify` now first runs `Catalog::scrub` at every node, in pages of 4 MiB, through `POST /v1/verify/catalogs`. A page fails until the node has caught up, because a scrub skips what a recovery has discarded. The contents of those records are empty, and a node that finds no copy of an empty content now stores one itself (`empty_content_is_repaired_without_any_copy`).

**Cost.** One more call to each replica for each verified version. `verify` without a prefix needs upgraded nodes. With an admin token it reads every catalog once, and fails if any node is silent or catching up.

**Test.** The scenario `verify_skips_tags_and_records`, also with `--catalog`, and `verify_skips_purged_and_system_records`, also with `--revocation`; `test_catalogs_are_verified_in_pages`.
