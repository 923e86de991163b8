# A deleted pattern file stopped the derived one

A model tester found this in 0.3.0. Once any commit had its own `.deltastoreignore`, no later commit got one from `.gitignore`.

- **Cause.** All commits shared one set of such paths, which only grew.
- **Fix.** Each commit has its own set.
- **Cost.** A commit that deletes a pattern file lists its tree.
- **Tests.** `a_deleted_pattern_file_is_derived_again`.
