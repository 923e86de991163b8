# Undecided entries saturated slow links

- **Found by** the simulation's seeds with slow links.
- **Symptom.** With one undecided lock request of 200 KB, a membership change did not converge, and the links stayed full.
- **Cause.** Every promise and every reply to `GetRoots` had the undecided entries, and the votes of a lost ballot kept sending them.
- **Fix.** Those replies name entries above 4 KiB by their head, and a replica fetches them only if it lacks them. A slow vote ends with its ballot. On congested links a large round can still fail forever; see `large_lock_request_is_decided_over_a_congested_link`.
- **Cost.** One more round trip for a new leader that lacks such entries.
- **Test.** The simulation scenario `site_catches_up_while_the_undecided_entries_exceed_the_message_limit` covers the fetch. No test bounds the traffic.
