# A slow owner deferred handoffs without a bound

**Found by** a model, in the durations of a failed CI run: a test of three tiny saves took 58 s.

**Symptom.** `pending_replication` stayed above 0 for a minute on an idle cluster whose machine was busy, and for as long as an owner had late requests. A disk fault lasts until that count is 0.

**Cause.** A fallback holder made no handoff while it acted for a slow owner, and a failed probe of the cores renews the slowness for a minute.

**Fix.** It waits 15 s after the slot's last insert, which outlasts the stalls of disks that were measured (2 to 8 s). A node that stays slow then verifies the handoffs on its one thread of repair.

**Test.** `owner_that_stays_slow_gets_the_contents_of_a_key_without_new_saves` in `crates/simulation/tests/scenarios/slow_owner.rs`.
