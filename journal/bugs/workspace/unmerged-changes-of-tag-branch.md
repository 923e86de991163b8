# `changes --unmerged-into` a branch of a tag listed too many

- **Found by** a model tester.
- **Symptom.** If the tag lacked one change, the listing had all later ones, also those in the tag.
- **Cause.** The selection was one range of numbers.
- **Fix.** It also has the merged ranges after the first gap, which imported lines need too.
- **Test.** `test_changes_in_a_tag_are_merged_into_its_branch`.
