# A large lock request stopped a depot's log on a slow link

- **Found by** a model tester.
- **Symptom.** At 10 Mbit/s, a request for 10,000 paths got 504 forever, the depot got no number or lock, and each save wrote 13 MB.
- **Cause.** Votes had fixed timeouts. Every save started a round that sent and stored all undecided entries again, and each repetition of the request was appended. A replica that reported the stall replaced the slow leader.
- **Fix.** Rounds overlap only while they repeat at most 1 MiB. A request is appended once, and waits while the leader progresses. A promise is stored apart from the entries. A report of a stall waits for a suspected leader as long as other commands do.
- **Cost.** Other requests of the partition wait for a large round. Numbering fails over up to 400 ms later.
- **Test.** The simulation scenario `large_lock_request_is_decided_once_and_copied_over_a_slow_link`.
