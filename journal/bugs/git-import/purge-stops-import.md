# A purge stopped an import for good

- **Found by** a model tester.
- **Symptom.** Every run failed at a commit that moved a purged file, or at a branch point that had one.
- **Cause.** The plan did not know purged versions, and the store refuses their copies.
- **Fix.** The plan treats a later file with such a blob as absent, and reports it. So the bytes are not uploaded again.
- **Saved versions.** A second tester purged a file that a user had saved and also committed. The plan knew only imported versions; now it takes the purged contents of every version under the prefix.
- **Cost.** None.
- **Test.** `an_import_omits_purged_contents_and_continues`, `an_import_omits_a_purged_content_that_a_user_saved`.
