# A chain of renames was saved or reverted in part

A model tester found this in 0.3.0. After `mv a b; mv c a`, `save a` or `revert b` left the first file under no name.

- **Cause.** A rename counted only while its old path was free.
- **Fix.** A selected path stands for every rename that is connected to it.
- **Cost.** `revert` refuses if that would drop an unnamed, unsaved file.
- **Tests.** `each_path_of_a_chain_of_renames_stands_for_all`.
