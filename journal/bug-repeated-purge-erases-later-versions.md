# Repeating a purge erased the versions that were saved since

- **Found by** a model tester.
- **Symptom.** `purge PATH --yes` exited with 4, a user saved a clean file, and the prescribed repetition erased that too.
- **Cause.** Each run selected the file's whole log.
- **Fix.** If the site lists an earlier purge of that path, the command selects only its contents. It lists the other versions with the options that purge them, and exits with 3, because it cannot know whether they leak too. The site first pulls the purges of the others. A first run may reach no site at all, so the command also keeps its selection in the configuration directory until it is confirmed. From another machine such a repetition sends exactly the requests of a first purge, so nothing can tell them apart.
- **Cost.** A second purge of a file must name its versions.
- **Test.** `test_repeated_purge_of_a_path_keeps_a_version_that_was_saved_since`, `test_repeated_purge_keeps_a_later_version_although_no_site_has_the_first_run`
