# Values at the ends of two ranges were refused

- **Found by** a model tester.
- **Symptom.** A tag of a prefix of 1,023 bytes got 413, and an imported time after 9999-12-30T22:00Z gets 400. Nothing is stored.
- **Cause.** A tag's prefix shared the 1,024 bytes of a version's attributes with about 155 others. `jiff::Timestamp` ends at that time.
- **Fix.** The attributes of a record in the system depot may be longer by the limit of a path.
- **Open.** The time has no fix that keeps the released clients working. They parse every time of a reply as a `jiff::Timestamp`, so one such version would fail each of their listings and syncs of its directory. Replying with the nearest time that they can parse would be a wrong answer.
- **Tests.** `test_extreme_values.py`; the test of the time is expected to fail.
