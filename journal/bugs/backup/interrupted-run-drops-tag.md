# A failed `backup create` made the restore omit an intact tag

- **Found by** a model, with a refused request for the tag's name that the failed run had copied without its manifest.
- **Cause.** A missing manifest of any request dropped all requests for that name.
- **Fix.** Only the owner's manifest decides, if the log shows the owner.
- **Test.** The scenario `operator/interrupted_backup_drops_tag_of_complete_run`.
