# `rm` deleted the only copy of a lost version

- **Found by** a model, from reading the code.
- **Symptom.** After a restore, `rm` removed a file whose version no site had, with `--no-lock` or while a site was down.
- **Cause.** `--no-lock` skipped every request, and a lookup without an answer counted as a stored version.
- **Fix.** `rm` always asks. Unless all sentinels are confirmed, it looks up each file's version, and fails if a node answers but cannot confirm one. If no node answers, it goes on, since it must work offline, but renames the files into `.deltastore/removed/`. The next `sync` or `save` looks their versions up, deletes the stored ones and names the lost ones. Putting a lost file back was rejected, because that `save` would then store a file that the user has removed.
- **Cost.** `rm --no-lock` waits up to 5 seconds for a silent cluster. With a refused token, or for a version that only unreachable sites have, `rm` needs `--force`. An offline `rm` and `rm --no-lock` free their space only at the next `sync` or `save`, which sends one lookup for each file; a file on another volume is copied.
- **Test.** `test_rm_keeps_the_only_copy_of_a_version_that_a_restore_lost`, `test_offline_rm_keeps_the_only_copy_of_a_lost_version`.

## A workspace whose sentinels all follow the restore

- **Found by** a model tester.
- **Symptom.** In a workspace of 0.3.0, or after two restores, `sync PATH` and `rm` deleted the only copy of a lost version.
- **Cause.** The workspace had no sentinel, the sync added one of the new history, and `rm` took that for a confirmation of every version.
- **Fix.** `rm` always looks up the selected files.
- **Cost.** One lookup for each file, also in the other caller of `confirm_versions`.
- **Test.** `tests/upgrade/test_lost_versions.py`.

`status --remote` missed the version for the same reason. The state now records that its sentinels are complete, from its creation or a whole sync until a restore is noticed. Without that record, `status --remote`, `undo`, `cherry-pick` and a `save` with nothing to store list the heads and check every file.

## A version that was restored without its content

- **Found by** a model tester.
- **Symptom.** After `--allow-damage`, `rm`, `restore`, `undo` and a sync to an older tree replaced the last copy of a content. `save` did not store it again, and failed for its rename.
- **Cause.** Only the record was confirmed.
- **Fix.** If the layout says that the last restore was partial, these commands read the first part of the content, and ask every site if that fails. The first three then refuse. `sync` and `save PATH` make the file a copy of its own parent, and a save uploads each copy whose source has no content.
- **Cost.** One request for the layout in these commands and in a save of paths or copies. After a partial restore, one more for each file. A plain `save` does not search the workspace, which would take one for every file; only a head is saved again, because an untouched older version competed with its successor, and `resolve` then chose it. An outdated file is refused until a `sync`, since its successor may be a rename with the same content. A restore by 0.3.0 left no record in the layout.
- **Test.** The tests `*_without_its_content*` in `tests/acceptance/test_lost_versions.py`.
