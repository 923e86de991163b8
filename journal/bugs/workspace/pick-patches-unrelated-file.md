# `cherry-pick` patched another file with the same path

- **Found by** a model tester.
- **Symptom.** After either branch had reused a path, the edit was merged into an unrelated file, with status 0.
- **Cause.** Two unrelated files were taken for branches without a shared history, and a file at a former path was accepted without its ancestry.
- **Fix.** Ancestry decides first. The path decides only for a file that is related to none that the source had at those paths.
- **Cost.** Two more rounds of log requests for a file that the workspace lacks at the edit's path.
- **Test.** `cherry_pick_leaves_another_file_with_the_same_path_alone`.
