# A hung content disk blocked the status, and then the node

- **Found by** a model tester, with a stopped FUSE daemon.
- **Symptom.** Each poll of `/v1/status` blocked one asynchronous thread, until the node answered nothing.
- **Cause.** A segment was opened under the lock of the segment table, which the status reads.
- **Fix.** Files are opened outside that lock. The follower also writes its cursors on a blocking thread.
- **Cost.** None.
- **Tests.** `a_hung_open_of_a_segment_blocks_no_statistics`.
