# Two full replicas failed the list of locks

- **Found by** a model tester, as a regression after 0.3.0.
- **Symptom.** `GET /v1/locks` at the only replica of a site with free space got 503 after any later save.
- **Cause.** A quorum had to apply the whole longest log to confirm a lock, and a full replica cannot.
- **Fix.** A full replica votes if it has applied the grants of the listed locks. A list with a later grant still gets 503, because the site cannot enforce that lock.
- **Cost.** One index lookup for each lock at a full replica.
- **Test.** `full_replicas_confirm_a_lock_whose_grant_they_have_applied`.
