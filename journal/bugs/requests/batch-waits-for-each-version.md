# A batched read took 2 s for each version to fail

- **Found by** simulation seeds 41553, 41682, 500000610612, 750000611299 and 750000611671, and its second form by reading that code.
- **Symptom.** At a node that had not read the purges since its start, a batch of six short contents had no answer after 10 s. Beside stalled reads, one took 16 s.
- **Cause.** The batch checked its versions in series, and each check waited for the purges. And the single reads after a failed call to the owner began a timeout of their own.
- **Fix.** It waits for the purges once.
- **Undone.** One deadline for all of its reads. It failed clones that pass without it: beside a hung disk it left no time for the next holder, and over a slow WAN the waiters of a shared fetch get none of its progress. So stalled reads can still take 16 s to fail.
- **Tests.** `batch_at_a_node_that_has_not_read_the_purges_fails_in_time`, `batches_without_a_hedge_pass_over_an_owner_that_answers_no_read`, and the expected failure `batch_whose_gathered_and_single_reads_stall_in_turn_fails_in_time`.
