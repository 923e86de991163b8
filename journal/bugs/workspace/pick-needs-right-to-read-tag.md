# `cherry-pick` needed the right to read a tag behind its source

- **Found by** a model tester, before any release.
- **Symptom.** A user who could read only one directory got 403, if the source was a branch of a workspace's tag without a file there.
- **Cause.** To see whether the change is a merge, the pick loaded the whole merge graph, with the trees of its tags.
- **Fix.** The graph of a single point loads no tags, since only a comparison needs them. That saves requests.
- **Test.** `test_a_pick_needs_no_right_to_read_the_tag_of_its_source`.
