# A stripe keeps a member of a removed node

- **Found by** simulation seed 43000455 at `a23cbcd6`, the only such failure in 22,000 seeds. A model reviewer found the cause, with one added print.
- **Symptom.** Five minutes after node a5 was removed, a stripe on the copy of a disk still named a piece of a5, and did not decode a content of a3.
- **Cause.** Not the removal. A flipped byte damaged the record that had replaced that stripe. The running node dropped the damaged stripe and was correct, but wrote no checkpoint.
  A replay skipped the damaged record and revived the old stripe, and a decoding tried only the first stripe of a piece.
- **Fix.** Dropping a damaged stripe causes a checkpoint. A crash can still precede that, so a decoding tries every stripe of a piece, and of duplicates the newest stays.
- **Cost.** One checkpoint of the parity's index for each damaged stripe.
- **Test.** `stripe_that_a_damaged_record_has_replaced_does_not_return_after_a_crash`. It replaces the test of the seed, which any change of timing would have passed.

The other failures among those seeds were five of a segment that returned after a crash, which is fixed, and two of the checker's wait for a scrub.
