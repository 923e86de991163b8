# After several syncs, `save` needed five times a file's size on disk

- **Found by** a model tester.
- **Symptom.** After four syncs of a file of 20 MiB, `save` of a correct edit failed although three times that size was free.
- **Cause.** The check for stale edits downloaded the parent and all four replaced versions before it compared any.
- **Fix.** If the volume may lack the space for that, the check compares one replaced version at a time and then removes it, and checks one file at a time. It keeps two versions on the disk.
- **Cost.** On such a volume the downloads are serial, and the edited file and its parent are read once for each replaced version.
- **Tests.** The scenario `artist/save_after_syncs_needs_five_copies_of_file`.
