# Repeating a purge erased the versions that were saved since

- **Found by** model testers.
- **Symptom.** `purge PATH --yes` exited with 4, a user saved a clean file, and the prescribed repetition erased that too. After the first fix this still happened on another machine, for a path in another Unicode form, and for a copy of the purged file.
- **Cause.** Each run selected the file's whole log. The first fix knew an earlier run only by a local record, or by a stored purge with the same lowercase path.
- **Fix.** A run first claims the heads of its selection at a majority of sites, and sends no purge before that. So status 4 implies a claim that every machine finds; a failed claim gives status 1, and nothing was purged. A repetition selects the claimed versions and their ancestors, those of a listed purge of the folded path, and those that are marked as purged. It lists the others with the options that purge them, and exits with 3, because it cannot know whether they leak too. The local record remains for a run whose claim failed. `repeated-purge-erases-unselected-versions.md` narrows these rules.
- **Cost.** A second purge of a file must name its versions. The first takes one more round in the system depot's log.
- **Test.** `test_repeated_purge_of_a_path_keeps_a_version_that_was_saved_since`, `test_repeated_purge_keeps_a_later_version_although_no_site_has_the_first_run`, `test_purge_of_a_copy_that_is_already_purged_keeps_its_later_version`

`../../decisions/purge-selection.md` replaces the claims and the local record.
