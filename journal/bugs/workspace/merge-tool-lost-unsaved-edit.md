# A merge tool lost the unsaved edit

A model tester found this in 0.3.0. After `resolve` wrote conflict markers, `resolve --tool` got a `LOCAL` without the unsaved edit, and saved a result without it.

- **Cause.** The inputs were rebuilt from saved versions.
- **Fix.** The state keeps the text from before the markers. If the marked file was edited since, the inputs are its three sections.
- **Cost.** The state holds that text until the merge ends.
- **Tests.** `a_merge_tool_gets_the_unsaved_text_and_later_edits`.
