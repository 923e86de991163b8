# `restore` rolled back only the synced files

- **Found by** a model tester.
- **Symptom.** `restore DIR --change N`, `save` and `sync` all exited with 0, but a file kept a later version that the workspace had not synced.
- **Cause.** A working file that equalled the target needed no write, and nothing compared it with its heads.
- **Fix.** `restore` changes nothing and asks for a `sync` if a head differs from the target and the next save would omit its file. Any other outdated file gives a conflict in that save.
- **A fault of that fix.** A head that `sync` cannot write, such as a purged one, refused every restore. It now fails only its own file (`restore_names_a_purged_head_and_restores_the_other_files`).
- **Cost.** One listing of the heads.
- **Test.** `restore_refuses_a_file_whose_newer_version_would_survive`.
