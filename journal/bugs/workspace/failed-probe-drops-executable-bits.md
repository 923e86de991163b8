# A failed probe dropped executable bits

- **Found by** a model tester of 0.3.0.
- **Symptom.** One EIO from `fchmod` gave a clone without executable bits, with status 0.
- **Cause.** Any error was taken for a volume without that bit.
- **Fix.** Only the errors of an unsupported call mean that.
- **Cost.** None.
- **Test.** `a_failed_probe_of_the_volume_drops_no_executable_bit`.
