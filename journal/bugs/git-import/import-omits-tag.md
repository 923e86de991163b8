# An import left out tags without a message

- **Found by** a model tester.
- **Symptom.** A tag on a deleted, unmerged branch was neither imported nor named.
- **Cause.** Only the tags of imported commits were listed, and only branches were reported as omitted.
- **Fix.** Each tag that no line has gets a warning with the option that imports it. The status stays 0, as for other branches: the run was not asked for that commit.
- **Cost.** One more git command.
- **Test.** `a_tag_of_no_imported_commit_is_reported_with_the_option_that_imports_it`.
