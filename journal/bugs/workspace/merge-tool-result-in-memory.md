# `resolve --tool` discarded finished merges

A model found it by reading the code.

- **Showed:** after a failed read or Ctrl-C at the second file of a directory, the first file's merge by hand was gone. So was one whose working file changed while the tool ran.
- **Cause:** all results stayed in memory until the last file, and `$MERGED` was deleted at once.
- **Fix:** each result is copied to `.deltastore/merged/` when the tool returns, and written before the next file. A failed write names the copy. Merges of branches use the same code.
- **Cost:** one more write, and the syncs of a plan, for each run of the tool.
- **Test:** `the_result_of_a_merge_tool_survives_an_interruption_and_a_failed_write`.
