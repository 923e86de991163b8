# A restore that continued from another copy left a version without content

- **Found by** a model tester.
- **Symptom.** Two copies had the same last run, and `backup purge` had added a purge to one. Its interrupted restore was continued from the other, which exited with 0. The version had neither its content nor a purge.
- **Cause.** Both copies had one restore id, and the stored progress covered the content that the first had skipped.
- **Fix.** The id includes the purges after the last complete run, so the cluster refuses the other copy until it is emptied.
- **Cost.** That also holds for the same directory if `backup purge` adds a purge between two attempts, and for an intact copy after one with a damaged record, if both have such purges.
- **Test.** `test_restore_does_not_continue_from_a_copy_with_other_purges`
