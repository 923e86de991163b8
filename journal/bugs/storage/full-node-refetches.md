# A full node fetched what it lacked again and again

- **Found by** a model tester, with one full site.
- **Symptom.** 633 MB crossed the WAN in 30 s, for 24 MB of missing data.
- **Cause.** Repair and anti-entropy met the full disk only after the transfer.
- **Fix.** A content that did not fit waits for more free space. A replica whose catalog is full fetches no records, and counts 1 in `PENDING`.
- **Cost.** None.
- **Tests.** The scenario `full_node_does_not_fetch_what_it_cannot_store`.
