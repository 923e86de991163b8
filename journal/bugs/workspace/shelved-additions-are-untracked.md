# `unshelve` lost new files and directories

A model found these with random histories and by reading the code.

- **Showed:** `unshelve` printed `added`, but an emptied directory was absent, and `save` skipped a file that a newer pattern ignores. `sync --exact` kept a file that only its shelf's ignore file had exposed.
- **Cause:** no saved version may name a shelved one, so such a file had no source, and nothing tracked it.
- **Fix:** a setting lists the files that a command has added without a source, until they are saved or removed. While one has the written content, the scan does not ignore it and `--exact` does not protect it. Their directories are not pruned.
- **Wrong guess:** the first fix recorded only the path. A tester showed that `save` then published, and `--exact` deleted, a private file that later had that path.
- **Cost:** one more setting in the state, which 0.4.0 ignores. Each scan hashes the ignored ones of these files.
- **Tests:** `tests/system/shelves/test_completeness.py`.
