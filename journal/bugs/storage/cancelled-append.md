# A reset connection destroyed a resumable upload

A model tester found this in 0.3.0. After a connection was reset before `100 Continue`, the next append got 404.

- **Cause.** The failed write cancelled the handler, which owned the writer of the upload.
- **Fix.** An append or a seal runs to its end in a task of its own.
- **Cost.** Two tasks for each large save.
- **Tests.** `test_cancelled_append_keeps_the_upload`.
