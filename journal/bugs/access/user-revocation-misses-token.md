# `token revoke --user` misses a token, or covers a later one

- **Found by** a model tester.
- **Symptom.** At a lagging site with a slow clock, a token stayed valid. A paused node repeated a finished revocation, and revoked a new token.
- **Cause.** The revocation took its time from the clock and the token list of one site, at each attempt.
- **Fix.** It reads the tokens of all sites but one, and otherwise reports the silent ones as unconfirmed. A repetition with the same `Idempotency-Key` reuses the first time.
- **Cost.** One WAN round trip.
- **Test.** `test_revocation_at_a_lagging_site_with_a_slow_clock_covers_every_token_of_the_user` and `test_late_repetition_of_a_revocation_covers_no_newer_token`.

A resumed node still revoked a newer token now and then. It took a failed search for the key as proof that the key was new, and an unconfirmed attempt stored no key.
The client now reads the time first and sends it as `until`, so that every attempt is the same record (`test_late_attempt_of_the_revoke_command_covers_no_newer_token`,
the scenario `paused_node_repeats_finished_command`). A request with only a key gets 503 if the search is incomplete. That costs the command one more request.

A token of `--dir` has no record, so the time is now the latest of the client's clock, the node's and the median of all nodes (`test_revocation_at_a_node_with_a_slow_clock_covers_an_unrecorded_token`).
If one of these is fast, it also revokes that user's next tokens of `--dir`. With the maximum in place of the median, any node did that (`test_fast_clock_of_another_node_revokes_no_later_token`).

A token that was ahead of all these clocks still passed. The earlier argument against a fix assumed that the signer talks to no node, but it only must not need one.
`token create --dir` now asks every node of the topology for its clock and for the first time after the user's revocations (`GET /v1/issue-time`), and takes the earliest clock, but no time before that one.
The next revocation covers that time too. It stores nothing, because a recorded token would make an empty cluster refuse a restore. It costs up to 5 s while a node is silent.
A tester found that a restore missed such a token too, which this also fixes (`test_restore_revokes_the_tokens_of_a_node_with_a_fast_clock`).
The tests are `test_revocation_covers_an_unrecorded_token_that_is_ahead_of_every_other_clock` and `test_unrecorded_token_is_valid_exactly_between_two_revocations_with_any_clocks`.

A token that no node had dated still passed, and we called that inherent: it equals one that a correct clock signs after the revocation, "which must be valid without any node". That requirement was the mistake; such a token can be refused.

A token of `--dir` now names a *generation*: the first time after the revocations and restores that the nodes told its signer of. A revocation reads the user's earlier ones at all sites but one, and chooses a later time, so it ends that generation with any clocks. The median of the clocks is deleted. A token without a generation, such as one signed without any node or by an earlier release, precedes every new revocation. A node's own tokens keep their time, which their records make exact.

| case | rule |
|---|---|
| a counter as the generation | rejected: it repeats after a restore or a lost record, whereas a time usually advances, and `until` stays valid |
| a record of an earlier release | covers issue times only, so an upgrade revokes nothing |
| `admin.token` of a new secret, after `admin` was revoked | a record ends only the generations of its own secret |
| a token signed at the empty cluster of a restore | it is spared during the restore and starts the next generation; with `--keep-tokens`, sign another afterwards |
| a generation that a fast clock began after the backup | the token also names the nodes' history, which the restore ends |

The cost is that a token signed without any node is invalid for a user who was ever revoked, and after any restore. The command says so. The tests are `test_revocation_covers_a_token_that_a_fast_clock_signed_without_any_node`, the four after it, and `test_restore_revokes_a_token_that_a_fast_clock_signed_without_any_node`.
