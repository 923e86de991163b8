# A stripe keeps a member of a removed node

- **Found by** simulation seed 43000455 at `a23cbcd6`. It is the only such failure in 22,000 seeds, of which 3,000 ran on that commit and the others on six earlier ones.
- **Symptom.** Node a5 is removed at 35 s, among 35 epochs. Five minutes later a stripe still names a piece of a5, so the parity does not decode one content of a3. The other sites have that content, and no version is lost.
- **Cause.** Not found. Whether `parity_lag_ms` shows the gap was not checked either.
- **Fix.** None yet.
- **Test.** `parity_covers_every_content_after_a_node_is_removed`, an expected failure. It needs a scripted scenario, since a seed does not survive a change of timing.

The other failures among those seeds were five of a segment that returned after a crash, which is fixed, and two of the checker's wait for a scrub.
