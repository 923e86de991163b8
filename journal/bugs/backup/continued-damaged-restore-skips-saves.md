# A restore that was continued with `--allow-damage` skipped intact saves

- **Found by** a model tester. The salvaged catalog caused it; 0.4.0 does not have it.
- **Symptom.** The restore of an intact backup was interrupted, a record was then damaged, and the repetition omitted seven intact files without naming them.
- **Cause.** The cluster's progress is a sequence of the intact catalog. The salvaged one lacks records, so that sequence lay later in it.
- **Fix.** A damaged restore sends every change again.
- **Test.** The scenario `operator/continued_damaged_restore_skips_intact_saves`.
