# A cached tree page kept an outdated time, site or `forced` mark

- **Symptom.** After a late attempt of a repeated save had lowered its stamp, pages differed from `/v1/tree` until they were evicted.
- **Cause.** A page's key had the log's digest, which does not cover stamps.
- **Fix.** The key also has a digest of the stamps up to the number, and a page is cached only if the replica that read it had that digest. A tag's own pages, whose versions no number bounds, at first only lasted 10 s.
  Their key now also has each local replica's count of restamps, for three small calls a page. Such pages are few and cheap, so the first objection below does not apply. The 10 s remain for a version that only other sites have yet.

  | option | why not |
  |---|---|
  | a count of restamps | It differs between replicas that agree, and a retry of a new save would drop the pages of every older number, just when a node fails |
  | a lifetime for all pages | A tree of five million files costs about 27 CPU s to build |
  | a number fixes the stamp | A late forced attempt would lose its mark |

- **Cost.** 4 bytes for each change. A cached page now takes one call to a replica, not two.
- **Test.** `test_cached_pages_follow_a_stamp_that_a_retry_has_lowered`, `stamp_digest_of_a_number_depends_only_on_the_stamps_up_to_it`
