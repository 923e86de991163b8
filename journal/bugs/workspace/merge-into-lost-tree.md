# A merge that was saved after a restore omitted a change for good

- **Found by** a model tester, on a real cluster.
- **Symptom.** A colleague had picked a change, so `merge` did not write it. A restore lost the pick, and `save` recorded the merge without it.
- **Cause.** The unsaved merge had the digest of its source, but only the number of its destination.
- **Fix.** The workspace records that digest too, and `save` refuses if it differs. It is a setting of its own, so an unsaved merge of 0.4.0 stays readable; that is refused only while its number is absent.
- **Cost.** One request in the save of a merge, if the depot has a later change.
- **Test.** `test_save_refuses_a_merge_into_a_lost_tree`.
