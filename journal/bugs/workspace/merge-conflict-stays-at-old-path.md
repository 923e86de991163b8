# A conflict of a merge did not follow `mv`

- **Found by** a model tester, on a real cluster.
- **Symptom.** After `mv` of a file with markers, `status` omitted its conflict and `resolve --tool` failed.
- **Cause.** The pending merge moved its record of the file, but not that of the conflict.
- **Fix.** It moves both.
- **Test.** `test_a_conflict_follows_the_move_of_its_file`.
