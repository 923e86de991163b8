# A tag with many includes broke the list of tags

- **Found by** a model tester.
- **Symptom.** With 300,000 `includes`, each list of a restricted token took 25 s and 1.4 GiB.
- **Cause.** The check of visibility built a stream and made a query for each include and each right.
- **Fix.** A new tag has at most 4,096 includes. A check reads the manifest once, and queries 1,024 ranges at a time, so stored tags with more work too.
- **Cost.** The new limit.
- **Test.** `test_tag_has_a_limit_of_includes`.
