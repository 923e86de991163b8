# An import into a depot without a change alters the tree of an earlier time

Open: every fix breaks another promise.

- **Found by** the design of [closed times](../../decisions/closed-times.md). The guarantees name it as an exception.
- **Symptom.** `at=2010` selects number 0. After an import of a commit from 2001, it selects that commit.
- **Cause.** Three requirements exclude each other: `at=T` answers for a depot without a change, an answer never changes, and `--at` shows an imported commit from its own time. The first answer must be the empty tree, and the one after the import must have the commit.

| fix | flaw |
|---|---|
| The close binds imports | One read, with any token, gives all commits of a later import the time T for good, so `--at` shows an empty tree where git has files. A listing of all depots at a time does that to every future import. |
| Refuse the import | The same read would block imports for good. |
| Refuse `at=T` for a depot without a change | A listing of several depots answers for all that do not exist yet, so it could never succeed. |

- **Test.** The expected failure `test_import_into_an_empty_depot_keeps_the_number_of_a_time`.
