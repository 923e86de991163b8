# The content cache deleted a user's directory, and could be saved

- **Found by** a model tester, before any release.
- **Symptom.** With `DELTASTORE_CACHE_DIR` set to a directory that had `contents/2024/`, the first `sync` removed that. With it inside a workspace, `save` stored the cache, and with it files of other depots.
- **Cause.** The cache owned the subdirectory `contents`, a name that users have too, and removed every numbered directory in it when its ledger was absent.
- **Fix.** The subdirectory is `.deltastore-cache`, and workspaces reserve that name.
- **Cost.** No file of that name can be saved from a workspace.
- **Test.** `a_cache_inside_a_workspace_is_never_saved_and_removes_no_other_directory`.
