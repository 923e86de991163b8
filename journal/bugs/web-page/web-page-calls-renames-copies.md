# The web page called some renames copies

- **Found by** a model tester.
- **Symptom.** A swap and a change of case showed as copied.
- **Cause.** Only a deletion counted as the removal of the source.
- **Fix.** A child of the source that copies another path counts too.
- **Cost.** None.
- **Test.** `test_swap_and_change_of_case_are_renames`.
