# A numbered tree used the latest ignore file above its prefix

- **Found by** a model tester of 0.3.0.
- **Symptom.** `sync --exact --change N` deleted outputs that tree N ignores, and kept others.
- **Cause.** Inherited pattern files were always read at their heads.
- **Fix.** They are read at the number, if the workspace gets exactly that tree.
- **Cost.** One more round trip for such a sync.
- **Test.** `a_numbered_tree_has_the_inherited_ignore_file_of_its_number`.
