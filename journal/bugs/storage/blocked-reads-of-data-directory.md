# A node whose data directory blocked only reads stayed ready

- **Found by** a model tester, who delayed `pread64`.
- **Symptom.** Commands that reached the node hung.
- **Cause.** The monitor of the data disk counted only syncs.
- **Fix.** It also pauses the node when a read is pending for 5 s. Without a probe file, it now syncs the directory.
- **Cost.** Two atomic updates for each read.
- **Tests.** `test_read_continues_at_another_site_while_reads_of_a_data_disk_hang`.
