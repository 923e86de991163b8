# `resolve` dropped a head that nobody was shown

A model tester found this, after an interrupted `sync`, and after one that only called the file busy. A colleague's edit of a binary file left the head with status 0.

- **Cause.** `sync` records the heads of each file that it postpones, before it reports any. `resolve` took all of them for shown.
- **Fix.** Such a file counts as unreported until a report of `sync`, `save` or `resolve` lists its heads. Until then, `resolve` lists them and exits with 3.
- **Cost.** The state has a new setting, and a `sync` that reports a conflict writes it twice.
- **Test.** `resolve_shows_a_head_that_a_killed_or_failed_sync_did_not_report`.
