# Frame boundaries hid a stale edit of a Zstandard file

- **Found by** a model tester, before any release had it.
- **Symptom.** Two users each inserted a different record of 2,000 bytes into 4 MiB with frames of 64 KiB. The stale file was saved with status 0.
- **Cause.** Each frame was chunked alone. Both insertions moved all later boundaries alike, so the chunks there counted as kept parts of the colleague's change.
- **Fix.** The output is again chunked without regard to frames. The [decision](../../decisions/cheaper-stale-check.md) has the cost. The [cuts at each MiB](part-boundaries-hide-stale-edit.md) remain.
- **Test.** The scenario `artist/frame_boundaries_hide_stale_zstandard_edit`.
