# Workspaces chose different heads of a pattern file

- **Found by** a model tester, on a real cluster.
- **Symptom.** At one number, a clone of the depot took the head with the higher number, and a clone below the file took the later time.
- **Cause.** The three readers of inherited pattern files, in the workspace, the mount and `GET /v1/patterns`, always compared times.
- **Fix.** They use the order of a numbered tree, and the time only for the current heads, as `sync` does.
- **Test.** The scenario `leads/newest_pattern_file_differs_by_prefix`.
