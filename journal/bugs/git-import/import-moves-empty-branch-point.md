# An import moved an empty branch point

- **Found by** a model tester.
- **Symptom.** After the two lines had merged each other, the import refused the branch as rewritten.
- **Cause.** No version marks a branch point without files, so each run derived it again.
- **Fix.** The first run claims that point too, and later runs read the claim. 0.3.0 made no claim, so without one the point is the newest commit of the main line from which all imported commits descend.
- **Cost.** One request.
- **Test.** `an_empty_branch_point_stays_after_merges_in_both_directions`, `test_import_continues_a_branch_that_began_at_an_empty_commit`.
