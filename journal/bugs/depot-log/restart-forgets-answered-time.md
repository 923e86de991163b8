# A restarted site needed a majority for a time that it had answered

- **Found by** the design of [closed times](../../decisions/closed-times.md), which accepted it.
- **Symptom.** After its nodes had restarted, a cut-off site gave 503 for a time after the depot's last change.
- **Cause.** A replica stored its vote for a close, but kept only in memory that the close had been decided.
- **Fix.** It stores the time and its numbered change in `catalog.answered`, and uses that once its log has the same change. A full disk skips the write.
- **Cost.** Two more syncs for the first read of such a time.
- **Tests.** `cut_off_site_answers_a_closed_time_after_a_power_loss` and `test_site_without_a_majority_answers_a_closed_time_after_a_rolling_restart`.
