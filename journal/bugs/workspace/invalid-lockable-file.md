# One invalid lockable file turned off all the others

- **Symptom.** With one `.deltastorelockable` in UTF-16, a new clone made no file read-only, and a mount none below that file.
- **Cause.** The files were parsed as one set, and a new clone has no earlier valid set to keep.
- **Fix.** Each file is taken alone. An invalid or unreadable one has its last valid patterns, or none. Commands that lock still refuse to run, and name it.
- **Rejected.** Making the mount ignore all of them too: it would have to list the whole tree, and one bad file would still unprotect every asset.
- **Cost.** None.
- **Test.** `test_invalid_lockable_file_has_the_same_effect_as_in_a_clone`
