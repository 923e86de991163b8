# A reinstalled machine formed a second cluster with a lost site

- **Found by** a model tester.
- **Symptom.** It started in the first epoch, gave 404 for an acknowledged version, and granted a held lock.
- **Cause.** The operator's directory kept each node's first `layout.json`.
- **Fix.** `node add` and `site add` refresh every layout there. The other commands have no directory, so `cluster refresh` is still needed after them.
- **No fix with a copy of the old file,** while the machine reaches only the lost site. Both then have the state and the messages of an ordinary disk replacement in the first epoch, which must succeed.
- **Fix once they meet.** The node stayed ready in the current epoch, because its own site had not changed. Now it catches up again if it skipped the loss of a site, and so finds that its log has diverged before any current replica gives way to it.
- **Cost.** A replica that missed both epochs of a `mark-lost` catches up once.
- **Test.** The scenario `old_layout_file_splits_cluster`, also with `--heal`; with `--copy` it is expected to fail.
