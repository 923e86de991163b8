# One tag name that is not UTF-8 failed a whole import

A model tester found this in 0.3.0. Nothing was imported.

- **Cause.** The name was decoded with replacement characters, and git then could not resolve it.
- **Fix.** The tag is left out and reported.
- **Cost.** None.
- **Tests.** `a_tag_name_that_is_not_utf8_is_reported`.
