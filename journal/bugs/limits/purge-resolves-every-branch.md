# The preview of a purge resolved every branch for every version

A model found it, by testing at the limits of size. `purge` of a file with 1,000 versions and 3,500 branches timed out, so it printed no digest.

**Cause.** One job took up to 1,024 versions, and resolved the file in each later branch for each of them.

**Fix.** The table of branches is also ordered by source and source number. A version is a head for one interval of numbers, so the search ends at the first branch whose source has replaced it. Inherited versions count toward a job's limit.

**Cost.** One more entry in memory for each branch.

**Test.** `search_for_inheritors_*` in `store/tests/catalog/long_histories.rs`.
