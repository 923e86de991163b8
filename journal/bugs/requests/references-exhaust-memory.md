# One request exhausted a node's memory

- **Found by** a model tester.
- **Symptom.** A change of 100,000 copies of a version with 559 attributes, or a tag that named it 1,000,000 times, took over 3 GiB.
- **Cause.** Each reference kept a clone of the version, whose `BTreeMap` of attributes took 60 KB.
- **Fix.** `Attributes` is one shared allocation. Saves and tags look up 4,096 versions at a time, and a tag's repeated paths are refused first. A page's budget counts the memory of each attribute.
- **Cost.** Pages of versions with attributes can be shorter. Records and ids are unchanged.
- **Test.** `test_references_to_a_version_with_many_attributes_take_little_memory`.
