# A reinstalled machine got the settings of its first installation

- **Found by** a model tester, as a lead, and reproduced by a model fixer.
- **Symptom.** After an edit of `topology.toml` and `cluster refresh`, a node's directory still had the old `node.toml`, such as one without its added content disks.
- **Cause.** Only `cluster init` and the `add` commands wrote that file.
- **Fix.** `cluster refresh` writes it too. A generated file ends with a digest of itself, so an operator's edit is never replaced. The command names such a file, one of an earlier release that differs, and one whose node has another address in the topology than in the layout.
- **Cost.** None.
- **Test.** `test_refresh_writes_the_settings_of_the_topology_and_keeps_an_edited_file`
