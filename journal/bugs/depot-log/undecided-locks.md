# Undecided lock requests blocked every catch-up

- **Found by** a model tester.
- **Symptom.** Nine large lock requests were in flight when two sites failed. Those sites never became ready again.
- **Cause.** The reply to `GetRoots` had the undecided entries of all partitions, 92 MB, and was dropped.
- **Fix.** That reply has at most 256 KiB of log states, and `GetLogState` returns each further one. A message may have 65 MiB, so that it can carry any state that 0.3.0 stored.
- **Cost.** One more round trip in a catch-up that meets a large state.
- **Test.** The simulation scenario `site_catches_up_while_the_undecided_entries_exceed_the_message_limit`.
