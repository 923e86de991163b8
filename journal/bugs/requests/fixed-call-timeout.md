# A large message had a fixed timeout, and was repeated forever

- **Found by** model testers, on links of 5 to 20 Mbit/s.
- **Symptom.** A site that missed a change of 100,000 files never got it, while its retries sent 1.5 GB for 17 MB. A catch-up or a restore never passed one large lock request, a restore of many contents never ended, and a large change with one content always got 504.
- **Cause.** Each call's timeout came from a guessed size. An abandoned call's reply was still sent, so the retries shared the link and each was slower. A call of a node to itself had no timeout.
- **Fix.** The transport signals the progress of a slow message and of its handler, and progress restarts every timeout around the call. An abandoned transfer is cancelled. Of an operation's attempts at several peers, one at a time makes a slow transfer, and so does one of a replica's fetches of changes. Calls to the node itself time out.
- **Cost.** A 12-byte frame twice a second for each queued message. For a second after a call's progress, its peer is suspected after 640 ms of silence instead of 20 ms.
- **Tests.** `slow_request_and_reply_report_progress_and_end_when_abandoned` and `progress_of_a_handler_reaches_its_caller` in `crates/runtime/tests/network.rs`, and the scenarios with slow links in `crates/simulation/tests/scenarios/large_messages.rs`.
