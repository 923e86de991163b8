# A lock on a denied path blocked the release of all others

- **Found by** a model tester.
- **Symptom.** `revert` and `edit --close` released nothing, and `unlock` failed for good.
- **Cause.** The listing of that lock got 403 before any release, and one denied path makes a node refuse a whole release.
- **Fix.** A refused listing is empty, and a lock on an unreadable path stays recorded. After a refused release, the workspace drops the unreadable paths with a warning and sends the others.
  Later, a node let the holder release its own lock without any right to the path, which tells it nothing new. It skips the other unreadable paths, and refuses only a request that has no other.
- **Cost.** While such a lock is recorded, each command that checks locks sends four more requests.
- **Test.** `test_lock_on_a_denied_path_blocks_no_other_release`.
