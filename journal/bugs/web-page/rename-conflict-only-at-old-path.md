# The web page showed a rename conflict only at its old path

- **Found by** a model tester.
- **Symptom.** After two users renamed one directory to different paths, both new directories said "No file has a conflict.", as did the page of a token that could not read every path. The old path's history named one new path. 1,801 such conflicts took 4,018 requests.
- **Cause.** The browser started from files with several deletions, which only the old path has, and followed them with the user's rights.
- **Fix.** The node follows the renames, and `GET /v1/list` reports `rename_conflicts`. A listing that lacks the old path follows its files' histories backward. Paths that the token cannot read are only counted. The 1,801 conflicts take one request.
- **Rejected.** A scan of the whole depot for each view costs O(depot) in a small directory, and its page count tells a restricted token the depot's size.
- **Cost.** A listing of a part of a depot reads the log of each edited or copied file, so its pages have at most 2,500 files. An index from a file's identity to its paths would remove those reads. A restricted token learns that a hidden path of its file exists.
- **Test.** `test_rename_conflict_is_shown_in_each_directory_and_to_restricted_tokens`, `test_conflicts_of_a_renamed_directory_take_one_listing_request`.
