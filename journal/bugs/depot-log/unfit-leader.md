# A full or lagging first candidate failed lock requests at every site

- **Found by** a model tester.
- **Symptom.** With one full node, a fifth of the lock requests got 504. A site that returned from a pause stopped locks until it had copied the log.
- **Cause.** Each command went to that candidate first. It preempted the working leader, and then failed or took long to learn the log.
- **Fix.** A candidate that is full, or does not learn the chosen log within a second, refuses commands until it has learned the log without a ballot.
- **Cost.** Such a candidate still preempts the leader once.
- **Test.** The simulation scenario `full_first_candidate_does_not_keep_preempting_the_leader` and `returning_first_candidate_does_not_lead_while_it_copies_the_log`.
