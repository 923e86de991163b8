# Branches inside their source blocked the workspaces of a denied user

- **Found by** a model tester, in an upgrade from 0.4.0. No release had it.
- **Symptom.** After `game` was branched to `game/release-1` through `game/release-9`, a user with one denial in `game` could not clone or sync any of them.
- **Cause.** The expansion of the rights ended only at a repeated set of nodes, so it visited every order of the branches and exceeded its budget. Where it ended in an excluded directory, it also omitted the grants below.
- **Fix.** It follows only the branches that a branch inherited; see [the decision](../../decisions/path-filters.md). The check of a path is unchanged.
- **Cost.** One more pass over the graph after each edit of the rules, and a second set of nodes for each expanded directory. No sync or round trip.
- **Test.** `branch_inside_its_source_lists_the_denials_of_only_the_older_branches`, `keys_include_a_grant_at_any_depth_of_a_branch_inside_its_denied_source`, and the comparison with the naive model, which now checks the keys of cyclic mappings too.
