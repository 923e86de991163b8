# A restore keeps the token of a fast clock, or revokes its own

- **Found by** a model tester.
- **Symptom.** A token with a future issue time survived. A second restore, or one with a token that the backup revokes, left no valid token.
- **Cause.** Every restore record applied, by issue time alone.
- **Fix.** A token names the history in which a node issued it, and a restore revokes those of other histories and each listed one. Only the latest record applies. The command refuses a token that the backup revokes by name.
- **Cost.** Tokens have one more field.
- **Test.** The three tests of restores in `tests/acceptance/test_revocations.py`.
