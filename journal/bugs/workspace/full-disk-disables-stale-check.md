# A full disk turned the check for stale edits off

A model found it by reading the code, and showed it on a small volume.

- **Showed:** `save` stored a stale edit of a large Zstandard scene with status 0.
- **Cause:** any error while decompressing, also a failed write of the output, counted as "not a Zstandard file". Likewise, every refusal of a compared version counted as "no evidence".
- **Fix:** only the decoder's own errors, and only the codes of a version that will never be served, do. Other errors fail the save.
- **Cost:** such a save needs the space, or `--loaded`.
- **Test:** `a_failed_read_or_write_is_an_error`.
