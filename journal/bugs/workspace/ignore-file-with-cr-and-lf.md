# One LF hid the CR line ends of an ignore file

- **Found by** a model tester.
- **Symptom.** No pattern matched, and `save` stored the ignored files.
- **Cause.** Only a file without any LF was refused.
- **Fix.** Each line is checked. A CR before `]` passes, since the usual patterns for macOS have `Icon[\r]`.
- **Cost.** None.
- **Test.** `a_file_whose_patterns_cannot_match_is_refused_with_the_cause`.
