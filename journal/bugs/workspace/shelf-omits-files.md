# Three ways in which a shelf omitted something with status 0

A model found them by reading the code.

| showed | cause | fix |
|---|---|---|
| After `restore --allow-damage`, `unshelve` left a file that the shelf deletes | A deletion without a base had no side | It conflicts with any content |
| `clone --include --shelf` wrote a renamed file without a later edit of its old path | The excluded half was dropped, which left an addition | It is refused if the old path differs in the synced tree |
| `shelve` after a restore lacked the lost saves | It never checked the history | It does, for one more round trip |

**Tests:** `tests/system/shelves/test_completeness.py`.
