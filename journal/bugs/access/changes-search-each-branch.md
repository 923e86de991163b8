# A restricted user's page of changes searched each branch

- **Found by** a model, with `experiments/access-limits` and a release build.
- **Symptom.** A page with 500 branches took 4.5 times an admin's CPU time. An earlier run had shown 1.2.
- **Cause.** A branch is listed if it inherits a readable file. With a denial in it, each took a scan of the index, of about 16 µs.
- **Fix.** The search first tries the source file that answered for the previous branch. That gave a ratio of 1.97 in a development build, and remembering the numbers at which the file is live 1.46.
- **Test.** `test_changes_list_exactly_the_branches_that_inherit_a_readable_file` checks the answers. The benchmark exits with 1 above a ratio of 2.
