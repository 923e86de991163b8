# `save` cannot see every writer

This is a known limit of 0.3.0. It is open.

- **Symptom.** `save` stores a partly written file if its writer pauses, and neither a lease nor the process table shows it.
- **Why it has no fix.** An NFSv3 server keeps no record of open files, and macOS shows another user's descriptors only to root. The client then sees only bytes and times, which are the same for a writer that has paused and one that has finished. Any wait can be outlasted, and refusing every unknown case would refuse all saves there.
- **What holds.** The rest of the write changes the metadata, so the next `save` stores it.
- **Test.** The expected failure `save_refuses_a_file_whose_writer_neither_a_lease_nor_proc_shows`.
