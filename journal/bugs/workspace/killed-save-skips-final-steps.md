# The repetition of a killed save skipped its final steps

- **Found by** a model tester of 0.3.0.
- **Symptom.** It exited with 0, left lockable files writable and did not name the new conflict.
- **Cause.** Those steps worked from the report of the run that had recorded the versions.
- **Fix.** A save with nothing to store updates the permissions. With the message of the last save, it also names the remaining conflicts of that.
- **Cost.** None for a save that stores files.
- **Test.** `the_repetition_of_a_save_that_was_killed_at_its_end_completes_it`.
