# A repeated tag request was refused at a lagging site

- **Found by** a model tester.
- **Symptom.** After 201, the repetition got 409 or 400 at a site that had been cut off, if the heads had a conflict or were deleted since.
- **Cause.** The site had no version of the name, so it prepared a new tag and returned that error.
- **Fix.** Before such an error it asks the log for the owner of the name.
- **Cost.** One WAN round trip for a refused request.
- **Test.** The scenario `tag_retry_at_lagging_site_changes_outcome`.
