# `merge` refused imported branches

- **Found by** a model tester, on a real cluster.
- **Symptom.** It answers "no common ancestor" in both directions, and changes nothing.
- **Cause.** An import records neither a branch nor a merge.
- **Tried, and reverted** (`experiments/imported-merges/last-common-commit.patch`). The last commit that both lines have stored was an edge of the merge graph, and a line's tree at that commit's number was the base. A second model tester got four wrong merges with status 0:
  1. That tree also has the saves from outside the import, which the other line never had. The merge reverted them.
  2. A clean merge commit stores no version, so one of its parents became the base, and a deleted file returned.
  3. A branch's import lists only descendants of its branch point. An older topic that both lines had merged was absent from the base, and returned after its undo.
  4. The graph had only the edge between the two merged directories, so a file returned through a third line.

  It also still refused a branch point that stores no version, and a common commit with a `merge_time` in both lines.
- **Fix.** Stored versions do not determine git's ancestry. So [the import records it](../../decisions/imported-merges.md), and a base is a commit's own tree.
- **Test.** `tests/system/branches/test_imported_lines.py`, `test_released_lines_merge_after_another_import`, and the seven scenarios `branches/*imported*`, which accept no refusal.
