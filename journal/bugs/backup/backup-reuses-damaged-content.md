# A new version in a backup shared a damaged content

- **Found by** a model tester of 0.3.0.
- **Symptom.** After `--allow-damage` and a save of the same bytes, `backup create` reported a complete backup in which the new version was damaged too.
- **Cause.** A content that the index listed was not read.
- **Fix.** The content of every new version is rebuilt if the backup has it, and fetched again if that fails its check.
- **Cost.** The backup of a rename, a copy or a branch reads those contents once more from the backup's disk.
- **Test.** `test_backup_fetches_a_damaged_content_of_a_new_version_again`
