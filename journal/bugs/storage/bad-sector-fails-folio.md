# One bad sector kept a node from starting

- **Found by** a model tester, on ext4 and XFS over a device with one unreadable sector.
- **Symptom.** The node exited with "disk I/O failed", or its scrubber skipped the damage while the status showed none.
- **Cause.** Linux fails a whole folio of the page cache, up to 512 pages, and over 64 unreadable pages count as a failed device.
- **Fix.** A read that fails with `EIO` is repeated with `O_DIRECT`.
- **Cost.** A second attempt at each bad sector.
- **Test.** `test_node_starts_and_repairs_a_bad_sector_that_fails_its_whole_folio`.
