# After a killed `sync`, `save` refused a correct edit as stale

A check under load showed it twice, and a model found the cause by reading the code.

- **Cause:** the record of a replacement is committed before its write, and only a failed write withdrew it.
- **Fix:** the previous records are stored with the pending writes, and the recovery restores those of the unwritten files.
- **Cost:** the key and the previous record of each replaced file, in an update that is written anyway.
- **Test:** `an_edit_after_a_sync_that_replaced_nothing_is_not_stale`.
