# Marking incomplete changes

**Problem.** A branch of 4,500 files is three changes. A farm that followed them built the first, with 2,000 files and status 0.

| option | verdict |
|---|---|
| An attribute on the change's first version, as `merge_time` has | Rejected. Copies, branches and Python saves keep attributes, so a later change would inherit the mark and never be built. |
| A field in the change's header | Rejected. It changes the record format, the id and every request that saves. |
| Six fixed bytes in the stored digest of the idempotency key, if its text starts with `incomplete:` | Chosen. No format changes, nothing inherits it, and a retry keeps it. An ordinary key has the mark with a chance of 2^-48. |

The changes of a branch were saved four at a time, so the last one sent was not always the last one numbered. It is now saved alone, after a
request that numbers the others. That costs one more round of the depot log for each branch.

The mark describes one change. A colleague's save between two parts of a large save is complete, and its tree has only the first part.
Closing that needs the log to know open operations, which was not built.
