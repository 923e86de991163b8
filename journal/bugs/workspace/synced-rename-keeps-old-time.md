# A build missed a renamed file

- **Found by** a model tester.
- **Symptom.** `make` called its output up to date after `sync` had renamed an input into place, so the build loop and `bisect` gave wrong results.
- **Cause.** `sync` moves an equal working file instead of downloading it, which keeps the old modification time.
- **Fix.** It sets the present time before the move, so that a kill cannot omit that. `mv` still keeps the time.
- **Cost.** The next command hashes each renamed file once. A file that the user may not touch keeps its time.
- **Test.** `a_synced_rename_gets_the_present_modification_time`.
