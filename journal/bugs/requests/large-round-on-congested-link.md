# A large round never ended on a congested link

- **Found by** the simulation: 5 of 260 seeds with links of 0.8 to 8 Mbit/s.
- **Symptom.** After a lock request with 100 KB of paths, its partition got no further number or lock, and membership changes stalled.
- **Cause.** The leader sent the entries to up to 12 voters at once. Their frames delayed its pings, so its peers took it for down and started ballots of their own. Each lost ballot cancelled the transfers, and the next leader began them again.
- **Fix.** A round above 64 KiB, or 4 KiB on a link that has been slow, carries only the digest of its entries. One voter of each site fetches them and passes them on. The transfer and its result outlive the ballot, so competing leaders exchange only small messages.
- **Regression.** A model tester found that voters behind a one-way partition could not fetch the entries. After such a failed round, the leader now pushes them to one site at a time; see `large_lock_request_is_decided_by_voters_that_cannot_call_the_leader`. A full replica also cached every proposal, and now fetches none; see `full_replica_fetches_no_large_proposal`.
- **Cost.** Such a round takes one more WAN round trip. It sends a third of the WAN bytes with three replicas for each site.
- **Tests.** The scenario `large_lock_request_is_decided_over_a_congested_link`, and `random_seeds_with_slow_links_violate_no_promise`. That test had been eased to 8 seeds at 5 to 10 Mbit/s, and has its 24 seeds and first rates again.
