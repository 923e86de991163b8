# A disk that was added again stayed failed

- **Found by** tester 19, who removed a content directory under load and added it again at once.
- **Symptom.** The disk failed with "another process holds its lock" until the next reload.
- **Cause.** A directory stays locked until the node's last request has closed its files, and the node tried only once.
- **Fix.** It tries a locked directory again every second, and shows it as failed meanwhile.
- **Cost.** None.
- **Test.** `test_disk_enters_service_once_its_lock_is_free`.
