# A node accepted the data directory of another cluster

- **Found by** a model tester.
- **Symptom.** A new node's volume held a pilot cluster's data, whose purge then erased a version at every site.
- **Cause.** Only content disks had a label.
- **Fix.** An empty file names the directory's node, a random id of its layout, and its keys. Without that id, a second tester passed the check with a node of the same name. Other keys are accepted only with the same node name and a stored epoch that is not behind `layout.json`, as after the replacement of all keys.
- **Cost.** A directory that only an earlier release has written has no label, and is still accepted. Two clusters that earlier releases created have the same id.
- **Test.** `test_node_refuses_the_data_directory_of_another`
