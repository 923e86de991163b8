# Marking incomplete changes

**Problem.** A branch of 4,500 files is three changes. A farm that followed them built the first, with 2,000 files and status 0.

| option | verdict |
|---|---|
| An attribute on the change's first version, as `merge_time` has | Rejected. Copies, branches and Python saves keep attributes, so a later change would inherit the mark and never be built. |
| A field in the change's header | Rejected. It changes the record format, the id and every request that saves. |
| Six fixed bytes in the stored digest of the idempotency key, if its text starts with `incomplete:` | Chosen. No format changes, nothing inherits it, and a retry keeps it. An ordinary key has the mark with a chance of 2^-48. |

The changes of a branch were saved four at a time, so the last one sent was not always the last one numbered. It is now saved alone, after a
request that numbers the others. That costs one more round of the depot log for each branch.

## A colleague's save between the parts

Its tree has only the first part, but the mark described one change.

| option | verdict |
|---|---|
| The client looks back through `changes` | Rejected. An hour is 180,000 changes at the design's rate, for each `sync --change`. |
| A marker file that the first part adds and the last deletes | Rejected. Old clients would write it, it needs a right and an include of its own, and an abandoned one stays forever. |
| Open operations in the depot's state | Rejected. Every numbered change would pay a lookup. |
| An index of the marked numbers; a query finds where each operation ends | Chosen. A page costs one more index scan, which is usually empty. |

The answer depends on the query's prefix, so a branch that is being made does not stop the farm of the main line. An operation ends with the next complete change of its
author, whatever its message: a save that is run again with another message must end it too. So users who share a token end each other's operations. An abandoned one stops
counting after an hour or 65,536 changes, or the farm would never build again; from then on its new files are an ordinary part of the tree.
