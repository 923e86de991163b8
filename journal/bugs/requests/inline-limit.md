# `inline_bytes_max` above 64 MiB kept a site from converging

- **Found by** a model tester.
- **Symptom.** A file of 70 MiB stayed missing, and was fetched again and again.
- **Cause.** The setting had no bound, and a log record has one.
- **Fix.** Encodings above 32 MiB always get their own file. Refusing the setting would have stopped nodes that use it for its reserve of free space.
- **Cost.** None.
- **Test.** The scenario `large_inline_limit_refuses_saves`
