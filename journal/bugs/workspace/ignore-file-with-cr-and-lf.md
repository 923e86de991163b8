# One LF hid the CR line ends of an ignore file

- **Found by** a model tester.
- **Symptom.** No pattern matched, and `save` stored the ignored files.
- **Cause.** Only a file without any LF was refused.
- **Fix.** In a file with an LF, a CR also ends a line, except before `]` or another line end, since the usual patterns for macOS have `Icon[\r]`.
- **Wrong first fix.** Such a file was refused, and so no tag that had one could be synced.
- **Cost.** None.
- **Test.** `ignore_files_accept_a_byte_order_mark_crlf_and_comments_in_any_encoding`.
