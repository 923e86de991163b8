# The web page of a reconnected site looked current

- **Found by** a model tester.
- **Symptom.** A site was paused for 35 s behind a link of 2 Mbit/s, while 12 changes of 3,000 files were saved elsewhere. For 2 to 12 s after it resumed, its page showed an old head and lock holder without a mark.
- **Cause.** The mark depended on the site's own status, and a site that has just reconnected does not know what it lacks.
- **Fix.** `GET /v1/lag` sends the site's log lengths to the other sites, which return the age of the first entry that it lacks. The page is marked above 2 s, and while numbering has stalled anywhere, since a change without a number is in no log. In that reproduction, each of six old answers had a lag of 35 to 42 s, and the first new one had 0.
- **Rejected, by reading.**
  - `pending_replication > 0` is also true of a healthy site under load, and is 0 until the site has found the first difference.
  - The time since the last complete reconciliation exceeds 10 s in a healthy site of 12 nodes, whose round visits 35 peers.
  - A barrier before each view costs every click a WAN round trip, and a view of all depots one for each depot.
- **Cost.** One call to each node for each view. The age comes from the entry's time, so an import of old commits or a wrong clock can mark a view that lacks only a recent change.
- **Test.** `reconnected_site_lags_until_it_has_the_lock_or_save_that_it_missed` cuts a real partition in the simulation; `test_view_of_a_lagging_site_is_marked`.
