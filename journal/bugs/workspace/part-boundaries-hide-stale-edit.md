# Two insertions of equal length hide a stale edit of a large file

**Open.**

- **Found by** a model tester.
- **Symptom.** Two users each insert a different record of 2,000 bytes into a file of 32 MiB. The stale file is saved with status 0.
- **Cause.** Each MiB is chunked alone. Equal shifts give the newer and the edited file the same chunks at those cuts, and `keeps_most_chunks` takes them for the colleague's change.
- **No fix was tried.** Ignoring the two chunks at a cut does not suffice, since the minimum length of a chunk can move further boundaries. Joining the parts until their boundaries agree would, but it changes the chunks of every large file,
  so the verdicts need to be measured on the corpus again.
- **Test.** The scenario `artist/part_boundaries_hide_stale_edit`, an expected failure.
