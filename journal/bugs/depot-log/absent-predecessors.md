# Absent predecessors stalled a depot's position

- **Found by** a model tester.
- **Symptom.** After 10,000 saves with 64 unknown predecessors each, about nine got a number each second, and the position gave 503.
- **Cause.** The leader searched for 512 ids at a time, and read all blocked changes before each search.
- **Fix.** A search covers 65,536 ids, in concurrent batches.
- **Cost.** None.
- **Test.** The simulation scenario `changes_with_many_absent_predecessors_are_numbered_soon`.
