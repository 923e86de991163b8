# A fallback holder waited for the hung disk of the owner that it replaced

**Found by** a model tester, on real nodes. [Moving a slow node's share](../../decisions/slow-node-share.md) caused it; 0.4.0 does not have it.

**Symptom.** While one content disk hung, edits of its files without a spare copy took 4 s, and 6 of 16 got 503.

**Cause.** The fallback holder copies the base's links from the slow owner, and then asked that owner first for the content. Each call had the full timeout, since the owner answers pings.

**Fix.** An avoided holder gets 500 ms and 100 ns for each byte, which is about what another site needs. After that, the other sites are asked before it.

**Cost.** Those 16 edits take 0.5 s each; 0.4.0 took 0.1 s, and stored them whole at that site. A base crosses the WAN if its slow owner misses that time.

**Test.** `fallback_holder_without_a_spare_copy_does_not_wait_for_an_owner_whose_jobs_hang` in `crates/simulation/tests/scenarios/slow_owner.rs`.
