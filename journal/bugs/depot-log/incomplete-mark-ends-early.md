# Half of a branch counted as complete

A model tester found this in 0.3.0. After any other save of its author, an hour or 65,536 changes, `clone --change` exited with 0 on a part of a branch.

- **Cause.** The mark named no operation, so its end was guessed.
- **Fix.** Each part names its operation in an attribute, and only a change with that id completes it. `save --completes` accepts an abandoned one.
- **Cost.** A list of changes scans one index row for each part in the depot. Numbering decodes the first version of a change.
- **Tests.** `only_its_last_part_completes_a_branch_and_every_directory_of_it`, `only_a_save_of_the_same_paths_completes_an_interrupted_large_save`, `an_operation_stays_unfinished_after_its_timeout_until_its_own_end`.
