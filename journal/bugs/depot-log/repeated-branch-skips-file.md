# A repeated branch skipped a file and stayed incomplete

- **Found by** a model tester.
- **Symptom.** The repetition exited with 0 without a last change, if the missing paths had been saved by someone else or purged.
- **Cause.** Any version at a path counted as its copy, and the end mark needed a missing file.
- **Fix.** In an unfinished branch, only a version with that copy source counts, so another file gets a conflict, with status 3. If only purged files remain, a deletion at one of their paths carries the mark.
- **Cost.** One more concurrent request, and one for each edited file of an unfinished branch.
- **Test.** `a_repeated_branch_ends_although_its_last_file_was_saved_or_purged`.
