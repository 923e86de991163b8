# The web page did not report a failed download

- **Found by** a model tester.
- **Symptom.** Download did nothing for a purged or unavailable version.
- **Cause.** A page cannot see the result of the browser's download, and a ticket needed only the record.
- **Fix.** `/v1/tickets` reads the first byte, and returns its error. The browser reports a later failure itself.
- **Cost.** That read.
- **Test.** `test_failed_download_shows_its_error`.
