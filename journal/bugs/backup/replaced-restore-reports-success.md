# A restore reported success after another had replaced it

- **Found by** a model, from reading.
- **Symptom.** `backup restore --keep-tokens` exited with 0, although the nodes had been emptied and restored from another backup before its last step.
- **Cause.** A node ignores the last actions of a restore whose mark it lacks, so that they can be repeated.
- **Fix.** The last step is refused if the layout's last restore is another one.
- **Cost.** None.
- **Test.** `test_last_step_of_a_replaced_restore_is_refused`
