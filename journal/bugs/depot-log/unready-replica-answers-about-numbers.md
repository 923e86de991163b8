# An unready replica answers whether changes have numbers

- **Found by** a model tester.
- **Symptom.** None was seen on real nodes. By the code, a list of changes could omit acknowledged saves without saying so, and a diverged log could answer a poll.
- **Cause.** `HasUnnumbered` and `SelectNumbered` did not check that their replica is ready.
- **Fix.** Both do.
- **Cost.** None.
- **Test.** `unready_replica_says_nothing_about_unnumbered_changes`.
