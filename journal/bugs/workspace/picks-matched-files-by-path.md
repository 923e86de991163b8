# `cherry-pick`, `undo` and `restore` matched files by path

Random histories against git found these; 40 of 200 histories failed, a few of them through faults of the oracle. An [earlier check](../../measurements/independent-check-of-branches-and-one-rebuild.md) had left 15 such results untraced.

| result, with status 0 | cause |
|---|---|
| A picked addition duplicated a file that the branch had under another path. | Only files with a base were searched by id. |
| A picked rename moved an unrelated file. | A new file descends from the deletion at its path, so the logs related them. |
| A rename or edit was dropped, or conflicted. | The logs of two branches do not connect across a third one of copies. |
| A file that the branch had deleted came back. | The rule for a file that moves over another applied to any occupied path. |
| A replacement landed at the present path of the replaced file. | The two were paired by path, as one edit. |
| `restore` of a directory duplicated a file that had left it. | It looked for the file only if its old path was empty. |

- **Fix.** `pick/identity.rs` finds each file by its id, or else by its root among the files of its storage key. A rename or deletion that only a log leads to needs a similar content.
- **Cost.** One pass over the state for a change that adds a file.
- **A later fix.** `restore` of a directory removed a file that was elsewhere at that time, if it had since been deleted and picked into the directory: no rename leads back from it. `restore/returned_files.rs` now searches the restored tree by the same rule, and the oracle no longer skips that step.
  The state's deletions would be cheaper to search, but a reused path hides one. So the workspace's whole tree is listed, only if a file that would be removed has a source in its log. That cost was not measured.
- **Tests.** `tests/system/branches/test_random_histories.py`; seeds 19, 25, 64, 71, 125 and 135 of `picks` showed them, with an earlier generator.
