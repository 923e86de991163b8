# The repetition of a killed save did not name some conflicts

- **Found by** a model, from reading the code.
- **Symptom.** It exited with 0 after a conflict of a file with a directory, or of two renames.
- **Cause.** Those checks used keys that only the killed process knew.
- **Fix.** The keys are in the state from before the upload until the checks have run.
- **Cost.** Two more syncs of the state in a save with a rename or such a collision.
- **Test.** `test_repetition_of_a_killed_save_names_its_conflict`.
