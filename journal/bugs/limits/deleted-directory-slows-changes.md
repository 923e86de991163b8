# A deleted directory made `changes` time out

A model found it, by testing at the limits of size. With 100,000 deleted files that sort first and 50 branches, `GET /v1/changes` always got 503, and a branch took 0.5 s.

**Cause.** For each branch of a page, and twice for a new one, the catalog read files in order until one was live.

**Fix.** A selection that covers a branch needs no search, because a branch has a live file. Other searches are breadth first: after 32 deleted files, the other prefixes come first.
Deleted files count as steps, so a page of changes ends early if a selection has nothing else. Proving that a range has no live file still reads all of it.

**Cost.** None.

**Tests.** `deleted_directory_adds_no_reads_*` and `page_of_changes_ends_*` in `store/tests/catalog/long_histories.rs`.
