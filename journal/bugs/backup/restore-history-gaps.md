# Nodes that the first history id placed in the wrong history

- **Found by** a model tester.
- **Symptom.** A node without a catalog adopted the restored history with its old tombstones. One flipped bit abandoned a node. A site that was lost during a restore refused users for good, and repeating the restore revoked every new token. A rollback to 0.3.0 and another upgrade abandoned every node.
- **Cause.** Only the catalog counted as data; the id was one record; only the restore's last step removed its mark; and no format version had risen.
- **Fix.** The id, and the fact that a node has applied a purge, are names of empty files. Stored contents do not keep a node in its history, because one whose data disk was replaced must adopt the current one. A rejoining site drops the mark of a completed restore, and a repetition only removes marks. Log segments have version 4. After a restore, requests wait until the purges are read.
- **Cost.** 0.3.0 refuses a directory that 0.3.1 has written.
- **Test.** `tests/acceptance/test_restore_history.py`, `test_release_refuses_upgraded_data_and_leaves_it_whole`

A second tester found two more gaps. An intact copy counted as "restored already" after a damaged one, so the completion now says whether it was partial
(`test_intact_copy_is_not_reported_as_restored_after_a_damaged_one`). The nodes without a record at a large lost site adopted the new history, which broke its backup, so
one that has served keeps its history while its site is lost (the scenario `abandoned_site_cannot_be_backed_up`).

A content disk recorded no history, so it kept the tombstone of an undone purge when its data directory was replaced. An empty file on it now names the history of its
tombstones, and a node of another history refuses it (`rejoined_node_keeps_tombstone_of_undone_purge`). Tombstones without such a file are those of 0.3.0, and so of the first history (`--unmarked`).
That also refused the disks of a node that started with a layout from before the restore, so it opens them again when it enters another history (`replaced_machine_refuses_content_disk`).
A lost site with a higher epoch than the restored cluster never learned of the restore. The cluster now reads that site's layout, and skips to a later epoch (`site_with_later_epoch_misses_restore`).
The restore also waited 60 s for a running node of a lost site, which is never ready (`test_restore_does_not_wait_for_a_running_node_of_a_lost_site`).

A third tester found that 0.3.0 wrote neither flag file, so an upgraded node without a catalog record adopted the restored history with the tombstones of its data directory, and never stored
the restored contents. A tombstone in that store now implies its flag (`test_site_of_an_abandoned_history_cannot_rejoin_but_can_be_backed_up`).
Such nodes without a tombstone left their site without a quorum for its backup. Counting stored contents missed those with content disks, so a directory with a catalog and no owner now counts as having served (`test_upgraded_node_without_a_record_stays_with_its_abandoned_site`).
