# A save of 16 locked files took 8 round trips in place of 4

- **Found by** a model tester, before any release had it.
- **Symptom.** With a round trip of 120 ms, the save took 0.96 s in place of about 0.5.
- **Cause.** The locks were listed three paths at a time, which outlasted the commit. The save waited for the listings, dropped them, and released its locks again.
- **Fix.** The listings run concurrently again. Listing the common prefix instead would read all locks of a depot for four files, and a token may lack the right to that prefix.
- **Cost.** Up to 17 connections in place of 4.
- **Test.** `a_save_lists_the_locks_of_its_files_in_one_round_trip`.
