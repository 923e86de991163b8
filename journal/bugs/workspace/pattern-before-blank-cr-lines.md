# A pattern before empty CR lines matches nothing

- **Found by** a model tester, on a real cluster.
- **Symptom.** With CR and LF in an ignore file, `save` stores the files of a pattern that precedes `\r\r\r` or `\r\r\n`.
- **Cause.** `parse_patterns` keeps each CR that precedes another, for the usual pattern `Icon\r\r\n` of macOS.
- **Fix.** Only CRs after `Icon` or before `]` are part of a pattern.
- **Test.** The scenario `branches/save_stores_file_ignored_before_blank_cr_lines`.
