# The start of an imported branch exceeded the size of a change

- **Symptom.** `import git --branch` failed with `too_large` for 24,000 paths of 970 bytes, and would for 100,000 of 165.
- **Cause.** The split counted neither the source paths of a branch point's copies, nor the attributes and parents, which for a merge exceed the allowance of an entry.
- **Fix.** It counts them.
- **Cost.** A commit of 100,000 files is split from about 150 bytes a path, instead of 247.
- **Test.** `a_branch_point_whose_copies_exceed_one_change_is_split`
