# The simulation checked the repairs of a site that had reported pending work

**Found by** a sweep: seed 10015288 at 4d5900c reported `site=b reports no pending work, but lacks version=...`.

**Cause.** The checker was wrong. Its wait for `PENDING` 0 also ends when the site is marked lost, and it tested for that state only after flushing the stores. In this seed the wait ended at 2.036 s, with the site lost and 11 pending, and the site rejoined during the flushes. At the check it still reported 3 pending.

**Fix.** The state is read when the wait ends. A site that reports no pending work and is marked lost afterwards is now checked too. No product code changed.

**Test.** The seed passes with this change alone.
