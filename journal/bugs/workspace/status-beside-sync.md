# `status` beside a `sync` showed false edits

- **Found by** a model tester, on a real cluster.
- **Symptom.** It listed synced files as modified.
- **Cause.** It read the state once, and its scan saw later writes.
- **Fix.** A command records each write beforehand. So `status` reads the state again after the scan, and checks the listed files against it until the list stays the same.
- **Cost.** Beside another command, or in a read-only workspace, it inspects the changed files twice.
- **Test.** `status_beside_a_sync_lists_only_the_edited_files`, and the scenario `artist/status_beside_sync_reports_false_edits`.
