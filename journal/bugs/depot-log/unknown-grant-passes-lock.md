# A grant that a restore has lost passes every lock

- **Found by** a model tester.
- **Symptom.** After a restore, a plain `save` from a workspace with a later grant was stored over another user's lock.
- **Cause.** A grant that the site's log lacked was taken for a newer one.
- **Fix.** The site updates its log: 503 if that fails, and 423 if the other lock remains. Before a refusal it also asks the other sites whether an earlier attempt has stored the change, so no retry needs `force`.
- **Cost.** A 423 takes one WAN round trip, or up to 2 s while a site is silent. A holder whose site still knows the previous lock needs a majority.
- **Tests.** `lock_check_adds_no_round_trip_to_an_allowed_save_and_refuses_an_unknown_grant`, which had asserted the bug, and `holder_saves_at_a_site_that_knows_only_the_previous_lock` in `crates/cluster/tests/in_process/locks.rs`.
