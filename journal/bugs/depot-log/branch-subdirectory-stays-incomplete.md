# A directory of a finished branch stayed incomplete

A model tester found this in 0.3.0. If the last change had no file in it, every number gave status 3, and `--follow` printed nothing.

- **Cause.** The last change under the prefix decided, and that was a part.
- **Fix.** Followers and `sync` also get the change that completes an operation with a part under their prefix.
- **Cost.** A followed change may have no version under the prefix.
- **Tests.** `only_its_last_part_completes_a_branch_and_every_directory_of_it`.
