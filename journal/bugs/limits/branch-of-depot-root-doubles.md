# Branches of a depot's root took exponential time

Two models found it, by testing branches and limits. With one file, the 18th `branch create game game/release-N` got 503.

**Cause.** Each such source contains the earlier branches, so the tree doubles, and the check for conflicts visited each of its segments.

**Fix.** The leader refuses a source that contains both the destination and a branch; the first branch into a source stays allowed. Replicas still apply such entries, so existing branches are unchanged.
The check no longer follows the layers, because a branch inherits no conflict. Only a depot with a path above 512 bytes still visits the segments, for the length of its paths.

**Cost.** A command that 0.4.0 accepted is refused.

**Tests.** `source_with_its_destination_*` and `nested_branches_of_an_earlier_release_*` in `store/tests/catalog/long_histories.rs`. The model of branches still creates such entries.
