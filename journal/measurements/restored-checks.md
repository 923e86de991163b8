# Checks that had been loosened after a failure

| check | now |
|---|---|
| The simulation accepted a missing tombstone in a store with any recorded loss | It needs every tombstone, without a restart. The scrub writes one again that is damaged in the log but still in the index (`../bugs/purge/damaged-tombstone.md`). |
| A retried save could have any time from its first attempt to its last | It needs the bounds of any other save, or a time within one of its attempts. The first check was wrong: the leader can receive a retry before the attempt that was acknowledged. |
| The benchmarks accepted `receipt_expired` without a fault | It is a wrong answer, except in the periods that `day --fault-phases` names. |
| The independent check exempted `mv` and `rm` from availability | It includes them. |
| Its text edits of settings, and all repeated saves, used `--trust-parents` | Only a return to an earlier value does. That has the same bytes as a stale buffer, so no program could pass without the option. |
