# A peer with a much longer round trip stayed down

- **Found by** a model tester.
- **Symptom.** A site that returned with a round trip of 1.1 s was unreachable until its callers restarted.
- **Cause.** Each ping was abandoned a second after the old round trip, and only a reply updates that estimate.
- **Fix.** The reply to a ping counts for 4 s, while later pings are sent.
- **Cost.** None.
- **Test.** The simulation scenario `peer_that_returns_with_a_long_round_trip_is_reachable`.
