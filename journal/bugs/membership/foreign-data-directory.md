# A node accepted the data directory of another cluster

- **Found by** a model tester.
- **Symptom.** A new node's volume held a pilot cluster's data, whose purge then erased a version at every site.
- **Cause.** Only content disks had a label.
- **Fix.** An empty file names the directory's node, a random id of its layout, and its keys. Without that id, a second tester passed the check with a node of the same name. Other keys are accepted only with the same node name and layout id, as after the replacement of all keys. A third tester passed the check between two clusters of 0.3.0, whose ids were both 0. A node now derives such an id from the secret at its first start, and keeps it in `layout.json`.
- **Cost.** A directory that only an earlier release has written has no label, and is still accepted.
- **Test.** `test_node_refuses_the_data_directory_of_another`

A fourth tester passed the check with the directory of an upgraded cluster that had stored an epoch under 0.3.0. Loading that epoch filled its id of 0 with the starting node's own, and the check then compared the two. It now compares the stored id (`test_node_refuses_an_upgraded_directory_with_a_later_epoch`).
