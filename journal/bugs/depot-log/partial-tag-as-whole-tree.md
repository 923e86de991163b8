# A partial tag was taken for the whole tree

- **Found by** a model tester of 0.3.0.
- **Symptom.** `branch create --tag` copied 1 of 41 files, and `restore . --tag` removed the other 40, with status 0.
- **Cause.** Only `sync` read the mark.
- **Fix.** Both refuse paths that the tag does not include, with status 3.
- **Cost.** None.
- **Test.** `a_partial_tag_is_not_taken_for_the_whole_tree`.
