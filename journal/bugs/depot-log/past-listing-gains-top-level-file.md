# A listing of a past time gained a top-level file

- **Found by** a model tester.
- **Symptom.** After `list?prefix=game&at=T`, a site with a slow clock saved `game.txt`, and the same listing then had it.
- **Cause.** The listing closed the depots that had a file with its prefix, and those without a change. The depot of top-level files can be neither.
- **Fix.** A listing of several depots always closes that depot.
- **Cost.** One more round, in parallel with the others.
- **Test.** The scenario `past_listing_gains_top_level_file`.
