# A policy refused a copied branch too late

- **Found by** a model tester, on a real cluster.
- **Symptom.** A late file that was too large left 2,000 versions and an incomplete tree. A refused message left the source's denials on the destination.
- **Cause.** Only the nodes checked the policies, one change at a time, after the claim and the mapping.
- **Fix.** The client checks the message, paths and sizes of the whole branch first. It shares `Policies` with the nodes, which still enforce them.
- **Cost.** One more request. An older client, or a policy that changes during the command, can still leave both: no node knows that the client has given up, and a repeated command completes the branch. `tests/system/access/test_known_issues.py` has the expected failures.
- **Test.** The scenarios `access/policy_refusal_leaves_half_of_copied_branch` and `access/refused_copied_branch_keeps_denials`.
