# `resolve` trusted a lagging site

A model tester found this in 0.3.0. At a site without the shown heads it saved the working file over them. At one without the user's merge it showed the old heads again.

- **Cause.** A site's log was taken for the whole history.
- **Fix.** Missing heads and ancestors are fetched by id, which asks other sites. Heads that do not descend from the working file's parent are never recorded as shown.
- **Cost.** One request for each missing version.
- **Tests.** `resolve_at_a_lagging_site_merges_the_shown_heads_and_shows_no_older_ones`.
