# A purge left the superseded deltas on its content

- **Found by** a model tester, who read the code and then searched the files of real nodes.
- **Symptom.** After a completed purge, the log of every site held 19,968 of 20,000 purged bytes, negated.
- **Cause.** A delta's add instructions are differences from its base. The purge stored the dependant again, but searched only for records of the purged content itself. Stripes of such a delta stayed too, as garbage.
- **Fix.** The erasure also selects every superseded or retained record whose base has a tombstone, and every stripe with such a member. A damaged dependant that is replaced later starts another erasure.
  A store or a parity without the new mark in its index is searched once more, so the remains of earlier purges go after the upgrade, and those in a backup at its next `backup purge`.
- **Cost.** A cluster with purges reads its logs and its parity once after the upgrade. A purge ends the stripes of its dependants too.
- **Test.** `purge_erases_the_superseded_deltas_on_its_content`, `purge_erases_the_stripes_of_a_delta_on_its_content` and `erasure_that_an_earlier_release_has_ended_runs_once_more`. On real nodes and backups: `tests/system/purge/test_differences.py`, and `test_differences_that_an_earlier_purge_has_left_are_erased` after 0.4.0.
