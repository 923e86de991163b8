# The page misreported changes and outages

- **Found by** a model tester.
- **Symptom.** Compare omitted a changed line of Windows-1252 text, and showed untouched lines as deleted beyond 4,000 edits. Merged files were "copied" and unchanged. A token without the status right always saw an outage.
- **Cause.** Invalid bytes all became U+FFFD. The limit replaced everything between the common ends. Labels ignored `origin`. A 403 counted as no answer.
- **Fix.** Invalid bytes are kept, and shown as `\xe9`. Beyond the limit, unique lines divide the texts into sections. Labels follow `origin`. The mark names the missing right.
- **Cost.** A comparison beyond the limit can take twice as long.
- **Test.** Four tests in `test_web_page.py`, from `test_comparison_shows_bytes_that_are_not_utf_8` on.
