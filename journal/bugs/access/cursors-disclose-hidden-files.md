# Pages disclosed hidden files

- **Found by** a model tester.
- **Symptom.** With `limit=1`, a token with two rights got an empty page for each hidden file between them, and the cursor's length gave that of the path.
- **Cause.** Pages were filtered after they were cut: in trees, and also in differences, listings, feeds, changes, locks and tags.
- **Fix.** Replicas scan only the readable ranges. Locks and tags are filtered before the cut. `is_partial` of a change describes the whole prefix on each page.
- **Cost.** The list of tags still has a page for each 1,000 hidden tags, with a padded cursor. Its later pages include newer tags.
- **Test.** The tests of pages in `test_server_disclosure.py`.
