# `save` adopted the older heads of a lagging site

- **Found by** a model tester of 0.3.0.
- **Symptom.** A file that was put back after its saved deletion was not stored, with status 0, and the next `sync` deleted it. A reused path got a false conflict.
- **Cause.** A new file took the site's heads as its parents, even if they preceded the recorded deletion.
- **Fix.** It takes them only if they descend from its recorded parents.
- **Cost.** One more request for a new file whose path has had several versions since the last sync.
- **Test.** `a_new_file_keeps_the_parent_that_a_lagging_site_lacks`.
