# An import accepted a rewritten history

A model tester found this in 0.3.0. After a force push had dropped a commit that only added files, an import from a URL kept those files in every tree.

- **Cause.** A commit that the clone lacked was taken for one of another repository.
- **Fix.** Versions name their import in `git_prefix`. An older commit without it is taken for another import's only if all its files are in one subdirectory.
- **Cost.** One attribute of 26 bytes for each imported version.
- **Tests.** `random_histories_with_pulls_interruptions_and_force_pushes_equal_git`.
