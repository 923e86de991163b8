# A failed `resolve --into` left one edit at two paths

- **Found by** seeds 7101834 and 9012732 of the workspace model, and then on a real volume with an immutable directory.
- **Symptom.** The user undoes the edit at the old path, and the line is in the head of the new path in the end, with status 0.
- **Cause.** The command copied the file and then failed to remove the old one. `resolve` of the new path stored the copy without its source, so a later merge had a base without the line. If the edit was unsaved, `save` stored it twice, with the same result.
- **Rejected.** Accepting the copy in a repetition fixed only the first seed. Refusing other commands until a repetition needs a record of the state, and has no way out once the user has edited both files.
- **Fix.** That state no longer arises. The command removes the working file at the new path, whose content the cluster has, and then renames the old one atomically. After a failure it writes the removed file again; after a kill the next `sync` does.
- **Cost.** One more commit of the state, and no copy of the content.
- **Tests.** `a_failed_resolve_into_changes_no_file_and_is_repeatable`, `an_undo_survives_an_interrupted_resolve_into`.
