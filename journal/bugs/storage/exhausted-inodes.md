# A volume without a free inode was not reported as full

- **Found by** a model tester.
- **Symptom.** Large saves got 507, while the status and the metrics showed 500 MB free.
- **Cause.** Only bytes were counted, and a large content needs a new file.
- **Fix.** Placement and status count no free bytes on such a volume.
- **Rejected.** Giving the stores that number too. Their logs can still grow, and they would have stopped voting.
- **Test.** The scenario `exhausted_inodes_are_not_reported`.
