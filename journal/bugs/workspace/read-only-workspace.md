# Reading commands failed in a read-only workspace

- **Found by** a model tester of 0.3.0.
- **Symptom.** `get`, `ls`, `log`, `changes`, `status` and `locks` failed for a user who could not write `.deltastore/`.
- **Cause.** They opened the lock file and the clock file for writing.
- **Fix.** Such a workspace is opened as a snapshot, as it is beside a running command.
- **Cost.** None.
- **Test.** `reading_commands_work_in_a_read_only_workspace`.
