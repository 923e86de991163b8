# Resolved conflicts slowed every branch and tag

A model found it, by testing at the limits of size. Each file that ever had two heads cost a branch 13 µs and a tag 7 µs; with 600,000, `branch create` got 504.

**Cause.** The marks of suspects were never removed.

**Fix.** The version that leaves a file one head moves its mark to that version's change, and numbering files the change under its number. A check reads the files that are forked now, and those resolved after its number.
Storing the end in each mark was simpler, but every check would still have scanned all marks. A path that has been both a file and a directory, or was saved beside an inherited head, keeps its mark.

**Cost.** A resolution writes four keys, and numbering a change takes one more filtered lookup. The index has [a new revision](rebuilt-node-walks-later-history.md).

**Tests.** `resolved_conflicts_add_no_reads_*` and `long_chains_between_forks_*` in `store/tests/catalog/long_histories.rs`.
