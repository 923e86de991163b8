# After a switch back, the check for stale edits lacked the other branch's version

- **Found by** the workspace model, in 7 of 6,000 seeds with switches.
- **Symptom.** `save` and `resolve` requested that version at a path of the present branch, got 404, and so had no evidence of an editor that had loaded it.
- **Cause.** The record of a replaced version has a relative path, but an interrupted `switch` leaves versions of another prefix.
- **Fix.** The record takes the full path of the version that the switch wrote. A file that the switch added still has none.
- **Test.** `branches::seeds_that_once_failed_pass`.
