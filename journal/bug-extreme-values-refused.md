# Values at the ends of two ranges are refused

- **Found by** a model tester.
- **Symptom.** A tag of a prefix of 1,023 bytes gets 413, and an imported time after 9999-12-30T22:00Z gets 400. Nothing is stored.
- **Cause.** A tag's prefix shares the 1,024 bytes of a version's attributes with about 155 others. `jiff::Timestamp` ends at that time.
- **Open.** No fix was tried. One needs another stored form of tags, and the other a time that released clients cannot parse.
- **Test.** Both tests of `test_extreme_values.py` are expected to fail.
