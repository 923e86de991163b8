# An invalid connection setting skipped a lock

- **Found by** a model tester of 0.3.0.
- **Symptom.** With an unreadable `DELTASTORE_CA_FILE`, `rm` and `mv` changed a colleague's locked file.
- **Cause.** Every error in the settings was taken for the absence of a cluster.
- **Fix.** Only the absence of both a URL and a login means that.
- **Cost.** None.
- **Test.** `an_invalid_connection_setting_skips_no_lock`.
