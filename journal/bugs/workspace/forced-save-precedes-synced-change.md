# `save --force` could be numbered before what it had synced

- **Found by** a model, from reading the code.
- **Symptom.** With over 1,024 synced changes without a number, a forced save named only the latest, so a numbered tree could have it without the earlier ones.
- **Cause.** `--force`, which users give to pass a lock, also ended the wait for those numbers.
- **Fix.** A forced save is refused like any other, with status 4.
- **Cost.** Nothing can be saved from that workspace until the depot's log advances.
- **Test.** `a_save_omits_no_unnumbered_change_even_if_it_is_forced`
