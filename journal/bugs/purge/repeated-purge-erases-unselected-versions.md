# Repeating a purge erased versions that it had never selected

- **Found by** a model tester (1, 2), and by rereading the selection (3, 4). The fixes of `repeated-purge-erases-later-versions.md` had these defects.
- **Symptom.** `purge PATH --yes` erased (1) the ancestors of a version that `--version` had purged, at its second run; (2) the versions that `--undo-purge` had recovered; (3) another file with equal bytes, which was copied to `PATH` after the purge; (4) after a purge with `--version`, the selection of an earlier run that had failed with status 1.
- **Cause.** (1) A repetition claimed its versions as heads, which include their ancestors. (2) The claim and the local record outlived a restore. (3) Versions were selected by hash without the storage key. (4) The local record was added to the selection of any other purge.
- **Fix.** (1) A repetition claims no heads. (2) Both hold only in their history. (3) Contents are compared by storage key and hash. (4) The record counts only while the file has no purge.
- **Cost.** After a restore that lacks the purge, the command is a first purge.
- **Test.** `test_repetitions_keep_the_ancestors_of_a_purged_version`, `test_repeated_purge_does_not_repeat_an_undone_purge`, `test_repeated_purge_keeps_a_later_copy_of_another_file_with_equal_bytes`, `test_repeated_purge_of_a_version_ignores_an_earlier_run_that_purged_nothing`

A tester's lead: a user who may write every path could store a purge's claim, and so extend a repetition. That claim now needs the admin right (`test_claim_of_a_purge_needs_the_admin_right`).

A model fixer reproduced two more. After `purge PATH --hash`, a later copy of another file with those bytes was selected by its hash, which erased that file. The list of purges now only tells that the file has had one, and selects nothing (`test_purge_of_a_path_after_one_of_a_hash_keeps_a_copy_of_another_file`).
After `--undo-purge`, the command was a first purge, and erased the clean versions too. The history id has moved from the claim's name into its value, so a claim of an earlier history marks a repetition and selects nothing. The command then exits with 3 and names the options that purge (`test_repeated_purge_does_not_repeat_an_undone_purge`).

**No fix** exists where neither the cluster nor the machine has a record of the first run: after status 1 on another machine, and after a restore of a backup from before that run. Every input then equals that of a first purge, which must erase the whole log.
That was wrong: a first purge need not be accepted in that form. `../../decisions/purge-selection.md` replaces all of these rules, and the tests of claims.
