# `branch create` wrote into a used destination

A model tester found this in 0.3.0. A directory above or inside an earlier branch was accepted.

- **Cause.** That branch's first change was taken for an interrupted run.
- **Fix.** The change's message, which names the destination, must match too.
- **Cost.** None.
- **Tests.** `a_destination_above_or_inside_a_branch_is_refused`.
