# `switch` dropped a change of case, and an interrupted one was stuck

- **Found by** a model that tested 0.4.0.
- **Symptom.** An unsaved rename that changed only the case was gone after `switch`. Once an interrupted switch had replaced the ignore file, build outputs refused both directions.
- **Cause.** Unsaved work was compared with the new branch by value alone, and a resumed switch took every untracked file for unsaved work.
- **Fix.** It compares the paths too. A resumed switch leaves the untracked files that are not in its way.
- **Test.** `a_switch_refuses_an_unsaved_change_of_case`, `an_interrupted_switch_keeps_the_files_that_were_ignored`.
