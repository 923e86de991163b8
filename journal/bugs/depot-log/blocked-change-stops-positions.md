# A change that waits for a predecessor stops its depot's positions

- **Found by** a model tester.
- **Symptom.** While site c is down, a save names a predecessor that only c may have. Positions and tags of that depot then get 503, and breaks 504, until c returns or is marked lost.
- **Cause.** Each of these requests waits for the numbers of all stored changes, and only c can say that the predecessor does not exist.
- **Attempt.** A break waited only for the saves of its own files. That was undone, because a break must number every save that a majority holds.
- **Fix.** A save searches for its predecessors before its commit, while its contents are stored, and gets 503 if only a silent site may have one. An acknowledged change is at two sites, so of three sites one that answers has it.
- **Cost.** One lookup for each predecessor, which is a call within the site at a node that is no replica. A predecessor that this site lacks takes a WAN round trip. While a site is down, a workspace that has synced a change which then vanished cannot save.
  Four tests of the command line need a change that stays without a number, and turn the check off with `checks_predecessors`.
- **Open** for a site that fails between that search and the leader's.
- **Why no more can be done then.** The present must include the acknowledged save, and the save must follow its predecessor. Omitting the save, or skipping the predecessor, would turn the 503 into a wrong tree. Another site cannot omit it either, because no record says which sites have acknowledged a retry.
- **Tests.** `save_is_refused_instead_of_blocking_the_positions_and_breaks_of_its_depot`, and the expected failures `break_is_decided_while_a_change_of_another_file_is_blocked` and `present_has_a_position_while_a_change_is_blocked`.
