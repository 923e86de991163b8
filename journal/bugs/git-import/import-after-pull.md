# An import after `git pull` dropped files

A model tester found this in 0.3.0. Once the imported tip had become a second parent, the next import omitted pattern files and conversions, and numbered trees differed from git.

- **Cause.** Every commit before the last imported one in the new order counted as imported, and `merge_time` followed the new first parents.
- **Fix.** Only stored commits and their ancestors count. The main chain continues the imported one, and a new commit that lacks an imported ancestor gets `merge_time`. The next commit corrects a version that an earlier run omitted.
- **Cost.** None.
- **Tests.** `an_import_continues_after_its_tip_became_a_second_parent`, `random_histories_with_pulls_interruptions_and_force_pushes_equal_git`, `the_next_commit_corrects_a_version_that_an_earlier_run_omitted`.
