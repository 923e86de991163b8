# A `resolve` of concurrent renames, repeated after exit status 4, stored its deletion twice

- **Found by** a model tester, in a run with faults. The old path got two equal deletion heads; no data was lost.
- **Cause.** After it had completed the pending save, the command planned the same deletion again from the workspace's state, which lists the concurrent deletions until the command ends.
- **Fix.** It omits the paths that the repeated save has stored.
- **Test.** The scenario `artist/repeated_resolve_of_renames_stores_two_versions`, with lost replies and with lost requests.
