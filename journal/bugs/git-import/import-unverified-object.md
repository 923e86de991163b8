# An import accepted a damaged git object

A model tester found this in 0.3.0. A loose object with another object's bytes was imported with status 0.

- **Cause.** A checkout does not verify object ids.
- **Fix.** Git verifies each new blob before the first save.
- **Cost.** Each new blob is read once more.
- **Tests.** `an_object_with_the_bytes_of_another_is_refused`.
