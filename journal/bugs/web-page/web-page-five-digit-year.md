# A five-digit year replaced the list of changes

- **Found by** a model tester.
- **Symptom.** The view showed only "Invalid time value".
- **Cause.** The date was not validated.
- **Fix.** The form stays, with a message.
- **Cost.** None.
- **Test.** `test_five_digit_year_keeps_the_form`.
