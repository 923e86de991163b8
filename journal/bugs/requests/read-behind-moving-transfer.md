# A read timed out behind the transfer of its content

- **Found by** a model tester.
- **Symptom.** At a site that was receiving a version of 12 MB at 2 Mbit/s, its read got 503.
- **Cause.** The read waited 7 s for that transfer without its progress. It then read parts from other sites, which competed for the link and timed out.
- **Fix.** While it waits, the node's slow calls to other sites count as its progress. It keeps waiting while they move on a congested link.
- **Cost.** On such a link, the first byte comes only after the whole content has arrived.
- **Test.** The scenario `read_waits_for_a_content_that_arrives_over_a_congested_link`.
