# Concurrent first reads of large files gave EIO on a slow disk

- **Found by** a model that tested build farms.
- **Symptom.** 64 threads read different files above 1 MiB from one mount, while each `mkdir` took 100 ms. 42 reads gave `EIO`, with every node healthy.
- **Cause.** Each download created its spool directory under one exclusive file lock, and failed after waiting 250 ms for it. The fallback in `TMPDIR` had the same kind of lock. The lock only has to keep a process from removing a directory that is created and not yet locked.
- **Fix.** Creations share the lock, without a timeout. The removal of abandoned directories lists them first, and then takes the exclusive lock for an instant, only if it is free: that shows that each listed creation has ended. Earlier releases that use the same cache still exclude each other and this one.
- **Test.** `unfinished_creation_neither_blocks_another_nor_loses_its_directory`, and `tests/scenarios/farms/parallel_large_reads_give_eio_on_slow_disk.py`
