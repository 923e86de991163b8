# An import truncated text without a report

- **Found by** a model, from reading the code.
- **Symptom and cause.** Messages above 16 KiB and authors above 256 bytes were cut to the store's limits, and nothing said so.
- **Fix.** The run that saves such a commit names it in a warning.
- **Cost.** None.
- **Test.** `a_truncated_message_or_author_is_reported`.
