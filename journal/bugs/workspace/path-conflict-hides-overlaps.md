# A conflict of paths kept the merge tool from its overlaps

A tester found it with a script.

- **Showed:** for a file with overlaps that both branches had renamed, or whose new path was taken, `resolve --tool` exited with 0 and did not run the tool. `save` then advised that command, which failed.
- **Cause:** a file has one kind of conflict, and `resolve` looked for markers only in the kind `Overlap`.
- **Fix:** a conflict of paths also stays open until its markers are gone.
- **Test:** `tests/system/workspace/test_merge_tool.py`.
