# The correction after two concurrent merges removed a change, or was applied twice

- **Found by** a model tester, with random histories on real clusters, before any release.
- **Symptom.** A source made a change and undid it, and a branch of it made the change again. After concurrent merges of both, the next merge removed the change for good. And after a right correction, a later merge of the other concurrent source omitted that source's new change. Both exited with 0.
- **Cause.** `expand_base` looked only at what the current source has of the concurrent ones. It also took a race for uncorrected until each base had been brought again.
- **Fix.** Where the concurrent sources together have the corrected value, the recorded bases decide. A later merge that used a corrected base is replayed like the overtaken one. Ending the correction at the first such merge would be wrong, since its source may lack the undo.
- **Cost.** Only after such a race: the base may need the trees of both concurrent sources, with the right to read them, and of each correcting merge.
- **Test.** `branch::bases::tests::races`.
