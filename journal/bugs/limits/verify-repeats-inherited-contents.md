# `verify` rebuilt each inherited content once for every branch

A model found it, by testing at the limits of size: 50 files in 2,000 branches took 95 s of CPU.

**Cause.** For each inherited file, the command fetched the log and had every site rebuild the content.

**Fix.** An inherited version is stored nowhere, so only its branch and its content can fail. The command skips one whose branch and content have both passed at every site in this run, and takes the log of an unsaved inherited file from the listing.
A failure is never shared, so each affected path is still reported. The listing still has every file of every branch.

**Cost.** None. `verified_count` counts actual rebuilds, so it is lower.

**Test.** `verify_rebuilds_inherited_contents_once_for_all_branches`.
