# A reinstalled machine formed a second cluster with a lost site

- **Found by** a model tester.
- **Symptom.** It started in the first epoch, gave 404 for an acknowledged version, and granted a held lock.
- **Cause.** The operator's directory kept each node's first `layout.json`.
- **Fix.** `node add` and `site add` refresh every layout there. The other commands have no directory, so `cluster refresh` is still needed after them.
- **Cost.** None.
- **Test.** The scenario `old_layout_file_splits_cluster`
