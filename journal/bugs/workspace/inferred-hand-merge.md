# One edited line counted as a whole merge

A model tester found this in 0.3.0. Copying or touching one line of the other head made `resolve` drop all its other edits. Text heads without a common ancestor, as after a rebuilt `.deltastore/`, were not merged at all.

- **Cause.** `resolve` inferred a merge by hand from line hashes.
- **Fix.** The inference is gone: text is always merged, against an empty base if there is no ancestor.
- **Cost.** Whoever merges by hand before `resolve` may get conflict markers.
- **Tests.** `resolve_takes_no_further_edit_for_a_merge`, `texts_without_a_common_ancestor_overlap`.
