# A pull skipped a change whose time a retry lowered

- **Found by** a model tester's review of 0.3.0.
- **Symptom.** A listing omitted up to 20 of 6,000 saves that its own site had acknowledged, and a replica became ready without some.
- **Cause.** Reconciliation compares time ranges in several requests. A retry through a site with slow clocks moved a change from a range that was still open into one that was done.
- **Fix.** The catalog remembers its last 16,384 restamps, and each reply of a pull names those since the previous one. A pull that falls further behind fails and is repeated. Repeating the pull after any restamp might never end during steady retries.
- **Cost.** About 1 MB of memory, and two fields in the peer protocol.
- **Test.** The scenario `listing_includes_a_change_that_is_restamped_during_the_repair`.
