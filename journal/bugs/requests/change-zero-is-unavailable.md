# `show 0` answered `unavailable` after 16 s

**Found** by `history::the_id_that_save_prints_serves_as_a_number`, after a change was [read with one job](../../decisions/slow-replicas.md).

**Cause.** The search that had preceded the page of versions also refused number 0. Without it, the handler waited for a replica that has that change.

**Fix.** `get_change` refuses 0 first. That test shows it.
