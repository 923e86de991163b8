# Pattern files did not apply until they were synced

A model tester found this in 0.3.0. After `init` without a whole `sync`, `save` stored ignored files and `edit` took no lock.

- **Cause.** Only `sync` fetched the files above the prefix, and nothing fetched those that it had left out.
- **Fix.** The first `save` or `edit` fetches them. `sync` records those above its paths, and those that a conflict keeps it from writing.
- **Cost.** One listing in the first command after `init`, and two reads for each directory above the paths of a workspace that has only synced parts.
- **Tests.** `pattern_files_apply_before_they_are_synced`.
