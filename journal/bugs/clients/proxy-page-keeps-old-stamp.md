# A proxy's page kept the old time of a repeated save

- **Found by** a model that tested build farms.
- **Symptom.** The retry of a save at another site gave its version another time and site. The nodes built the tree's page again, but a proxy served its cached one without a time limit.
- **Cause.** The proxy's key was the request and the token's read scope. That scope is not for one depot or number, so it cannot cover the stamps.
- **Fix.** A page that is requested with a read scope has `Deltastore-Tree-Stamps`, a keyed hash of the digests that the nodes' own cache uses. It is part of the proxy's key. The proxy keeps the last value of each tree, and after a second confirms it with a `HEAD` of the requested page.
  A lifetime for pages would have sent a whole tree over the WAN again in each period. A conditional request for each page would have doubled the round trips of every listing.
- **Cost.** About one more round trip a second for each tree that is being listed. A proxy caches no pages of a site that lacks the header, so upgrade the site first.
- **Test.** `tests/scenarios/farms/proxy_page_keeps_old_stamp.py`
