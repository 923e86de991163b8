# Which purges an import obeys

**Problem.** An import must not store a content again that was purged in another line of its repository. The importer searched for those lines itself: in claims, among `PREFIX-*`, and along the paths that purges named. It missed what its token could not read, purges that named a copy, and branches that 0.3.0 had added. Only the server sees every purged version.

| option | result |
|---|---|
| omit every purged hash of the cluster | Drops ordinary files, such as `{}`, from unrelated repositories. |
| the client sends its hashes, and the server searches on a match | Every run hashes its files twice, a repository with an omitted file searches on every run, and the time of the reply tells any import token whether a guess is purged anywhere. |
| refuse in the save | A save names one commit, and the server has no graph of commits. The bytes would already be uploaded. |
| record the repository in the purge | Earlier purges have no such record, so the search is needed as well. |
| **the client sends its commit ids, and the server returns that repository's purged contents** | Chosen. |

A purged version, copies included, belongs to its own commit, and to the first commit of each import that contains its path, and of that import's main line. So it is found after git has deleted and collected its branch, in a clone of a single branch, and if a user saved it. A node searches the logs once for each batch of new purges, as a preview does, in steps of a second, and keeps the result in memory.

Before each change, the importer asks for the number of purged contents. If that has changed and the repository has a new one, it stops. Only a save that is in flight during the purge can still store a separate copy.

**Cost**, not measured at scale. One more request to the local site for each change. After a purge or a restart, the first import at a node waits for one search of all depots. Two imports of one repository are no longer independent: what is purged in one is omitted from the other. An import token that knows a commit id learns the hashes and sizes of that repository's purged contents, which any correct omission reveals to a guess.

**Limit.** A line that 0.3.0 or earlier imported has no mark of its prefix, unless it is a branch, so [its directory is inferred](../bugs/purge/import-misses-purge-in-unmarked-line.md).

**Test.** The tests with `purge` in `import/histories.rs` and `tests/upgrade/test_git_import.py`.
