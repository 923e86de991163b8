# A late release hid the releasing save from the next holder

**Found by** tester 13, without a fault, in 9 of 10 attempts.

**Symptom.** A user saves with `release=GRANT`, and then releases the same grant without `saved_change`. The next holder's `number` is below that of the save, so the old version is edited under a valid lock.

**Cause.** The release was appended at once, while the save still waited for its number. The next acquisition looks for releasing saves only on locks that the log still has.

The same tester then showed that `saved_change` is not enough either: after two saves of two locked files, with one link cut, the leader numbered only the last.

**Fix.** Every release runs the search of an acquisition, `collect_releases`, and is appended after what that finds and after the owner's heads of its files. At first it waited for all heads, and tester 16 showed that another user's blocked save then stopped it (`release_fails_during_site_outage`). Waiting for all unnumbered changes, as a break does, would let one blocked save stop all releases of its depot. With four or more sites, of which two are silent, it goes on with the answers of a majority, because the manual promises locks with a majority. `saved_change` covers that case.

With five sites, the holder's own second request for the lock hid the save in the same way. It now asks the same sites as another user's; the scenario is `relock_at_other_site_omits_releasing_save`.

**Cost.** A separate release of a held lock takes one more WAN round trip; one within a save does not. It gets 503 while a save of one of its files cannot be numbered.

**Test.** `test_grant_includes_a_releasing_save_despite_a_late_release` in `tests/acceptance/test_server_numbers.py`, and the scenario `release_of_two_files_omits_first_save`.
