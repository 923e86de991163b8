# A backup lacked closed times and undecided locks

- **Found by** a model tester, on 0.3.0.
- **Symptom.** After a restore and an import, `at=T` gave another number. With one of two sites down, an acknowledged lock was missing.
- **Cause.** Both are votes, and only chosen log entries were exported.
- **Fix.** The export reads the votes of a quorum of each site. The backup stores the closed times, and the accepted entries of the latest ballot beside its log; a restore applies both.
- **Cost.** One more request to each replica for each page.
- **Test.** `test_time_selects_the_same_tree_after_a_restore_and_an_import`, and the scenario `backup_lacks_acknowledged_lock_of_down_site`
