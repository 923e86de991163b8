# A purge at a lagging site left acknowledged versions

- **Found by** a model, from reading.
- **Symptom.** `purge PATH --yes` exited with 0, and a version that another site had acknowledged stayed readable. The preview omitted such copies too.
- **Cause.** The log and the search of hashes cover only the site's own catalog.
- **Fix.** The first page of a preview makes a quorum of the site pull from every other site, and the command then selects again. A change is at two sites, so one may be silent. If more are, the reply names them, and so does Python's `PurgePreview`.
- **Cost.** A few WAN round trips for each preview, or 4 s with a silent site.
- **Test.** `lagging_site_pulls_the_versions_and_purges_of_the_others_for_a_preview`, `test_purge_selects_a_version_that_arrives_with_its_preview`, `test_preview_names_the_sites_that_may_have_more_versions`, `test_preview_keeps_the_missing_sites_of_its_first_page`
