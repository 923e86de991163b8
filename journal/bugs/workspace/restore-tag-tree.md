# A tag named another tree after a restore with damage

- **Found by** a model tester, on 0.3.0.
- **Symptom.** `clone --tag` exited with 0 and had a later build.
- **Cause.** A tag is a number plus differences, and a lost change renumbers its depot.
- **Fix.** A node compares a tag's files with its stored hash before it first serves them. A tag whose own manifest is damaged is left out of the restore, since nothing could purge it and it blocked every later backup. Plain numbers and times of that depot still shift; keeping them needs a placeholder for a lost change in the log format.
- **Cost.** The first read of a tag at a node lists its whole tree once more.
- **Test.** `test_tag_whose_number_names_another_tree_is_an_error`, `test_restore_leaves_out_a_damaged_tag`
