# `token revoke --user` misses a token, or covers a later one

- **Found by** a model tester.
- **Symptom.** At a lagging site with a slow clock, a token stayed valid. A paused node repeated a finished revocation, and revoked a new token.
- **Cause.** The revocation took its time from the clock and the token list of one site, at each attempt.
- **Fix.** It reads the tokens of all sites but one, and otherwise reports the silent ones as unconfirmed. A repetition with the same `Idempotency-Key` reuses the first time.
- **Cost.** One WAN round trip.
- **Test.** `test_revocation_at_a_lagging_site_with_a_slow_clock_covers_every_token_of_the_user` and `test_late_repetition_of_a_revocation_covers_no_newer_token`.
