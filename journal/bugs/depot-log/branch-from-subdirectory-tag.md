# A branch from the tag of a subdirectory lacked files

- **Found by** a model tester.
- **Symptom.** `branch create --tag` exited with 0, copied only that subdirectory, and used up its destination.
- **Cause.** It checked the includes of a partial tag, but not the prefix of a complete one.
- **Fix.** Either must cover the source, or the status is 3.
- **Cost.** None.
- **Test.** `the_tag_of_a_subdirectory_gives_no_branch_of_the_whole_tree`.
