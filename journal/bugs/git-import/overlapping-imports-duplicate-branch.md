# Overlapping imports stored a new branch twice

- **Found by** a model tester.
- **Symptom.** If the second run's main line had merged the branch or reverted a file, the branch got each commit twice, and conflicts.
- **Cause.** The branch point and the sources of its copies depended on later commits of the main line.
- **Fix.** The first run claims the branch point, and the sources are versions up to that commit.
- **Cost.** One claim for each branch.
- **Test.** `overlapping_imports_store_a_new_branch_once`.
