# A revocation did not name a node that was removed while cut off

- **Found by** a model tester, on a real cluster.
- **Symptom.** `token revoke` exited with 0 and no warning, while a node that was removed with `--dead` served versions by id to that token.
- **Cause.** Nothing waits for a removed node, and one that no peer reaches never learns of its removal.
- **Fix.** Revocations, purges and rule edits name the removed nodes, as they name lost sites. The node itself still serves until it stops or reaches a peer. It cannot tell its removal from the failure of all other nodes, during which reads by id are promised, so a lease would break that promise.
- **Cost.** One line of warning in a cluster that has ever removed a node.
- **Test.** `test_revocation_names_a_node_that_was_removed_as_dead`. The scenario `cut_off_removed_node_accepts_revoked_token` is expected to fail; see [why](../../decisions/leaks-without-a-fix.md).
