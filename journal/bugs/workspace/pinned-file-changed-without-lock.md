# A pinned lockable file was changed without a lock

- **Found by** a model tester, from reading the code.
- **Symptom.** `mv`, `cp`, `rm` and `restore` took no lock and gave no warning. After a plain `sync`, the change could be saved.
- **Cause.** A pinned file was assumed never to be saved.
- **Fix.** They refuse it, as `edit` and `lock` do. With `--no-lock` they warn.
- **Cost.** A script that changes lockable files of a pinned tree with these commands needs `--no-lock`.
- **Test.** `a_pinned_lockable_file_is_not_changed_without_a_lock`.
