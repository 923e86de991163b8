# A batched read took 2 s for each version to fail

- **Found by** simulation seeds 41553, 41682, 500000610612, 750000611299 and 750000611671, and its second form by reading that code.
- **Symptom.** At a node that had not read the purges since its start, a batch of six short contents had no answer after 10 s. Beside stalled reads, one took 16 s.
- **Cause.** The batch checked its versions in series, and each check waited for the purges. And the single reads after a failed call to the owner began a timeout of their own.
- **Fix.** It waits for the purges once, and all of its reads share one deadline.
- **Cost.** One more timer for each content that is read by itself.
- **Tests.** `batch_at_a_node_that_has_not_read_the_purges_fails_in_time` and `batch_whose_gathered_and_single_reads_stall_in_turn_fails_in_time`.

A model tester found a regression of that deadline: beside a hung content disk, the owner's two calls took all of its 8 s, so files that two sites had got 503. It is now 9 s, which leaves the next holder one. The test is `batches_without_a_hedge_pass_over_an_owner_that_answers_no_read`.
