# The web page folded paths differently from the nodes

- **Found by** a model tester.
- **Symptom.** Two directories whose names differ as U+0130 and `i` with U+0307 do were shown as one.
- **Cause.** `toLowerCase` is not simple case folding.
- **Fix.** Each character is mapped only to one that a regular expression with the flags `iu` equates with it.
- **Cost.** None.
- **Test.** `test_directories_are_folded_as_nodes_fold_them`.
