# A rebuilt node could not read old trees

A model found it, by testing at the limits of size. After a disk replacement, `clone --change 20` of 1,000 files with 1,000 versions each failed after 38 s, and took 0.08 s elsewhere.

**Cause.** A tree's reader starts at each file's state at the number's `as_of`, the highest address of anything up to that number, and walks back. Catch-up applies the depot log last, so one early branch raised `as_of` of all later numbers to the log's end.
An early change that arrives late does the same, and every save in a branch does during a rebuild, because it waits for the branch's entry.

**Fix.** A branch no longer raises `as_of`. After 8 versions in series, the walk bisects the chain, whose start the index of resolutions gives. Walked versions count as steps of a page.
A file that forks every few versions is still walked, in pages.

**Cost.** The index has a new revision, so each node rebuilds it at its first start, at about 6 µs a version.

**Tests.** `late_arrival_of_*` and `long_chains_between_forks_*` in `store/tests/catalog/long_histories.rs`.
