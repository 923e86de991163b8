# `save PATH` did not repair a content that was damaged at every site

- **Found by** a model tester, who inverted one stored byte at each site.
- **Symptom.** Reads gave 410 `content_lost`, but `save PATH` exited with 0 and stored nothing.
- **Cause.** The client discarded the error of its ticket request and verified the version. That reports a damaged copy as `unavailable`, and only an absent one as lost.
- **Fix.** `content_lost` from the ticket request decides.
- **Test.** `test_save_repairs_a_content_that_is_damaged_at_every_site`.
