# `import git --branch` took a tag of the same name

A model tester found this in 0.3.0. The branch's commits were missing, with status 0.

- **Cause.** `git rev-parse` prefers the tag.
- **Fix.** `--branch` takes the branch, and `--revision` refuses the ambiguous name.
- **Cost.** None.
- **Tests.** `a_tag_is_not_taken_for_the_branch_of_its_name`.
