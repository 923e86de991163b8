# An interrupted restore of a damaged backup denied nobody

- **Found by** a model tester, on a real cluster.
- **Symptom.** The backup had lost a denial. The command was interrupted while it waited for the nodes, its repetition was refused, and the denied user read the file.
- **Cause.** The command added the rule that denies everyone after the restore had ended, as an ordinary edit.
- **Fix.** That rule and the mappings are a step of the restore, before the cluster serves anyone.
- **Remains.** The report of the interrupted command is not printed again. `access list` shows the rule, and `backup verify` the damage.
- **Test.** `test_damaged_restore_denies_everyone_although_its_command_ends_at_its_last_step`.
