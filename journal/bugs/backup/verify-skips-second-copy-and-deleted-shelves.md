# `backup verify` ignored `system-records.v1`, and `verify` the contents of deleted shelves

- **Found by** a model that read the code.
- **Cause.** Only a damaged restore read the second copy, so its damage showed when it was needed. `verify` used the listing of shelves, which hides deleted ones, although nodes and backups keep their contents.
- **Fix.** `backup verify` writes a damaged copy again from the catalog that it has just checked, as it does for the manifest. My first fix only reported it, which an existing test rightly refused: that needs the cluster. With an admin token, `verify` gets the deleted shelves' versions from `GET /v1/purges/shelved`, which now also takes a `prefix`.
- **Remaining.** An absent file is not written, because a backup of 0.4.0 has none and the same manifest. The new copy lacks the cluster's id until the next run, so a local purge then applies by its history alone.
- **Tests.** `test_verify_replaces_a_damaged_second_copy`, `test_verify_checks_the_contents_of_a_deleted_shelf`.
