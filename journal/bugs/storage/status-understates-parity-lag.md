# The status said that parity was seconds behind while it covered nothing

- **Found by** a model, which asked why the lag is the uptime after an erased disk.
- **Symptom.** After a node started with an empty disk, `cluster status` said "parity, which is 5s behind", although that node's share of all older contents had no stripe. After a lost content disk it named the node's whole uptime instead.
- **Cause.** `parity_lag_ms` equal to `uptime_ms` means that no time is known to be covered. The text printed it as a lag. Two clocks measured the two fields, so a reader could not compare them exactly either.
- **Fix.** Both fields use one reading, and the text then says that parity may lack contents of any age.
- **Test.** `test_status_names_no_lag_until_parity_covers_the_older_contents`.
