# A later branch into a source denies paths in the source's older branches

- **Found by** a model tester, after [the rights became a graph](../../decisions/path-filters.md). It is not fixed.
- **Symptom.** `release` is a branch of `main`. After a denied `vendor/sdk` is branched to `main/sdk`, `release/sdk` is denied too, although it has inherited nothing there.
- **Cause.** A link names a directory, not its tree at a number. A rule that denies `main/sdk` has the same effect, and the manual promises that.
- **Test.** `tests/system/access/test_later_branches.py`. The first test is expected to fail.

These options fail on paper.

| option | flaw |
|---|---|
| Follow only older mappings | It is the leak of 0.4.0: imports and concurrent branches are mapped in another order than they inherit. |
| Give each link the numbers of its branch, and walk with a limit | Whether anything below a node is denied then depends on the limit. Those two bits for each node and set of rules become a number, 16 times the memory. With the bits, `merge` and `branch create` of `release` would still be refused. |
| Link the older branches to a copy of the source's nodes | The trie becomes a graph with shared children, which its layers and listings do not support. Stored mappings have no numbers, so each branch needs a second edit. |

Each also gives up something: the next `merge` of `main` into `release` puts the denied files at exactly those paths, and denials do not follow merges. The second test shows that they stay hidden today.
A fix should therefore begin the denial with that merge, which needs a mapping for merges.

[That was built, leaked, and was undone](../../decisions/later-branches.md).
