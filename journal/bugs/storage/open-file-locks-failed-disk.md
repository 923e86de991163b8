# A failed disk could not return for minutes

- **Found by** a model tester, in 2 of 4 random runs: "another process holds its lock", for 70 s and for over 160 s, while the node itself had a `.part` file open.
- **Cause.** Each open file of a content disk kept its directory, and so the lock. A stalled transfer keeps its file for up to 600 s. [Trying again](readded-disk-stays-locked.md) only waited for that.
- **Fix.** The lock belongs to the disk's watchdog and to the calls in progress. It ends with the last call after the disk has left service, when no open file can write any more.
- **Cost.** One mutex and one reference count in each call to a content disk, beside its two thread switches.
- **Not changed.** Such a file still keeps the volume busy for `umount`.
- **Test.** `closed_directory_is_unlocked_by_its_last_call_while_a_file_is_open`.
