# `*.* lockable` made whole directories lockable

A model tester found this in 0.3.0. After an import, a file without a dot was lockable if its directory had one.

- **Cause.** A pattern with a dot was assumed to match only files.
- **Fix.** A pattern that ends with `.*` excludes directories too.
- **Cost.** None.
- **Tests.** `lockable_patterns_keep_their_meaning`.
