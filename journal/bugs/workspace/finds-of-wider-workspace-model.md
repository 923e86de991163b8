# Losses that a wider workspace model found

The model had passed 20,000 seeds with every loss of 0.3.0 present, because its users only followed hints. A second set of users now also runs `resolve .`,
uses merge tools, keeps stale buffers, moves and copies files with other programs, reuses paths, and undoes edits. After each command, every line that is not undone
must be in a head or a working file, and no head may have conflict markers. At the end, no undone line may be back.

| how it showed | cause | fix |
|---|---|---|
| `resolve .` deleted a file that was moved with an edit, or whose only edit was the user's own | Only some absent files were checked | All are |
| `undo` and then `mv` lost the undo in a merge | The rename named the restored version as its source | It names the parent |
| `resolve` or `resolve --into` replaced an unsaved undo | Its bytes are in a version, so it did not count as an edit | It counts |
| A stale buffer dropped a head | It was older than every head, or the merge had given a renamed file that head as its parent | The merge records the working file's own origin |
| A copy of conflict markers was saved after the merge had ended | Only an open merge turned the check on | Files of up to 1 MiB are checked from the first merge on |

- **Cost.** In a workspace that has ever merged, `save` reads each changed file of up to 1 MiB once more.
- **Test.** `other_programs_and_reused_paths_lose_no_edit`.
