# `sync` deleted the last copy of a content

- **Found by** a model tester.
- **Symptom.** After `backup restore --allow-damage`, `sync` removed or replaced a file whose content no site had, although a rename's new path or a branch still had it as a head. And one such file made `sync --change` exit with 1 before it handled any other.
- **Cause.** Each command had its own check, and that of `sync` assumed that a successor makes a content obsolete. A workspace cannot see every head that shares a content.
- **Fix.** The executor, which all commands share, asks for the content of each unmodified file that a plan removes or replaces. Unless a site confirms it, the file is first copied to `.deltastore/removed/`. A copy, unlike a move, leaves the recovery of interrupted writes as it is. The refusal in `sync` is gone.
- **Cost.** One request for the layout in a command that removes or replaces a saved file. After a partial restore, one more for each such file. If the first request fails, all those files are copied, and deleted once a site confirms them. The copy of a truly obsolete content is named until the user deletes it.
- **Test.** `test_outdated_file_without_its_content_is_retained`, `test_sync_retains_only_the_deleted_file_without_its_content`
