# A write to a file that a command had replaced was lost

- **Found by** model testers of 0.3.0; it was a known issue of 0.3.1.
- **Symptom.** `sync` replaced or removed a file that an unseen program had open. That program's next write went to an inode without a name.
- **Cause.** An unknown answer to "has it a writer?" counted as no. On FUSE and 9p the answer was even a wrong no, since they grant a lease without asking their server.
- **Fix.** A granted lease counts only on listed local file systems, NFS and SMB. After an unknown answer the old inode is renamed, or linked, into `.deltastore/replaced/`. Its name has the time, the former path, and digests of its hash and of its size and modification time. `status`, `save` and `sync` compare the metadata, hash the file if that differs or was unreliable, and report a changed content. Such a file never expires.
- **Tests.** `a_write_by_an_unseen_program_to_a_replaced_or_removed_file_is_kept_and_reported`, `a_replaced_file_is_kept_only_if_it_may_have_a_writer`, and the scenario `mapped_edit_on_overlayfs_is_lost`. That scenario demanded the write in the working file. It now also accepts exactly the editor's bytes in a file that both `sync` and `save` report with status 3.

| option | verdict |
|---|---|
| Refuse after an unknown answer | No sync on macOS or in a container would replace a file. |
| Write in place | Not atomic, and it mixes the writer's bytes with the colleague's. |
| Move a written inode back, with its former parent | The working file may have edits by then, and `status` would change files. |
| A hard link before every replacement | `protected_hardlinks` refuses it for another user's file, which is one of the cases. It is used only where the volume has no exchange. |
| Records in the state | They need an order with the rename and a recovery. A name needs neither. |

## Limits

A file is kept for 7 days, and only the newest 2,000 files and 4 GiB stay. One command keeps no more than that, so that a large sync does not need twice the space.
Any limit leaves a later write, which the expected failure `a_write_by_an_unseen_program_is_kept_after_any_time` shows. A file on a volume with neither an exchange nor hard links is not kept. A kill between the exchange and the next rename also drops it.

## Why `save` cannot always refuse a partly written file

Take two runs. In one, a program on another machine writes n bytes and closes the file. In the other it writes the same n bytes and pauses. NFS 3 and SFTP give a client no way to list another's open files,
so every call returns the same in both runs for as long as the pause lasts. A `save` that stores the first file after any finite wait stores the second too. Locally the same holds where the kernel refuses a lease and hides the process.
A quiet period only moves the limit, and delays every save on those volumes. Nothing is lost: a write during the read fails the save, and a later one is an unsaved edit.
The expected failure is `save_refuses_a_file_whose_writer_neither_a_lease_nor_proc_shows`.
