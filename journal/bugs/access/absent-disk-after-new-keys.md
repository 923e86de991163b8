# A content disk that missed a replacement of the keys was refused

- **Found by** a model tester, as a lead, and reproduced by a model fixer.
- **Symptom.** A disk that was not in `content_directories` at the time failed afterward with "it belongs to node=a1 of another cluster".
- **Cause.** A label names the keys. After new keys only its session identified it, which the node removes with the index of an unconfigured disk.
- **Fix.** The data directory keeps an empty file for each of its former keys, and accepts its node's disks with those. If it was emptied too, nothing relates the disk to this cluster, and `deltastore.label` admits it.
- **Cost.** None.
- **Test.** `test_content_disk_that_was_absent_while_the_secret_was_replaced_is_accepted`
