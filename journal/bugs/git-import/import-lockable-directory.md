# A `lockable` pattern made whole directories lockable

Model testers found this in 0.3.0 with `*.*`, and in 0.3.1 with an extension: `*.unity` matches a package such as `com.example.unity`.

- **Cause.** A pattern with a dot was assumed to match only files. The first fix excepted only `.*` from that guess.
- **Fix.** Every pattern is followed by its negation for directories, and the guess is gone. One final `!*/` would be shorter, but would cancel the directory patterns of a lockable file further up.
- **Cost.** The derived file has twice the lines. One that was imported earlier changes with the next commit that changes a `.gitattributes`.
- **Tests.** `lockable_patterns_keep_their_meaning`, and `a_file_is_lockable_exactly_if_it_is_in_git`, which asks `git check-attr`.
