# A deep directory overflowed the stack

- **Found by** a model tester of 0.3.0.
- **Symptom.** 2,100 nested directories aborted `status`, `save` and `sync --exact`.
- **Cause.** The recursion of the scan had no limit.
- **Fix.** A directory whose path exceeds the limit of 1,024 bytes is a failure.
- **Cost.** None.
- **Test.** `a_directory_that_is_nested_too_deeply_is_a_failure`.
