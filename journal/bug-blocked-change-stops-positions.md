# A change that waits for a predecessor stops its depot's positions

Fixed for breaks of locks. Open for the present, for later times and for tags.

- **Found by** a model tester.
- **Symptom.** While site c is down, a save names a predecessor that only c may have. Positions and tags of that depot then get 503, and breaks got 504, until c returns or is marked lost.
- **Cause.** Each of these requests waits for the numbers of all stored changes, and only c can say that the predecessor does not exist.
- **Fix.** A break waits only for the saves of its own files.
- **Why the rest is open.** The present must include the acknowledged save, and the save must follow its predecessor. Omitting the save, or skipping the predecessor, would turn the 503 into a wrong tree. Another site cannot omit it either, because no record says which sites have acknowledged a retry.
- **Tests.** `break_waits_only_for_a_blocked_save_of_its_own_file`, and the expected failure `present_has_a_position_while_a_change_is_blocked`.
