# `sync --exact` failed on build outputs that cannot be saved

- **Found by** a model tester of 0.3.0.
- **Symptom.** An untracked `test-05:07:11.log` or a pipe gave status 1 in every run.
- **Cause.** Its scan applied the checks of `save`.
- **Fix.** That scan lists such entries, and they are removed.
- **Cost.** None.
- **Test.** `an_exact_sync_removes_outputs_that_cannot_be_saved`.
