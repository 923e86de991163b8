# A refused import made a side branch the main chain

- **Found by** a model tester, by reading.
- **Symptom.** After a refused import of a side branch, the import of its merge gave `merge_time` to the commits of the main line.
- **Cause.** A run registered its tip before its checks.
- **Fix.** It registers the tip after them, and plans again if another run has registered one meanwhile. The checks include the import right: a run without it left claims that refused a later import of a merged revision.
- **Cost.** The tips are read twice, and an overlapping run may repeat its checks once.
- **Test.** `a_run_that_fails_its_checks_does_not_alter_the_main_chain`, `a_run_without_the_import_right_blocks_no_later_run`.
