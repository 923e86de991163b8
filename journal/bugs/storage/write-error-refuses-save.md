# A holder's write error refused a valid save

- **Found by** a model tester, with a bad sector under the end of a content log.
- **Symptom.** The save got the final 400 `hash_mismatch`, although two other holders were healthy.
- **Cause.** An insert took every `EIO` that its base did not explain for damage to its input.
- **Fix.** It reports `EIO` as a disk error, so the save continues at the next holder.
- **Cost.** None.
- **Test.** `a_failed_write_is_no_fault_of_the_input`.
