# An edit of a copied file needed quorums of the system depot

- **Found by** a model tester, as a regression after 0.3.0.
- **Symptom.** The first such edit through a node got 503, although its depot had a quorum at two sites.
- **Cause.** The secret of change ids was read only with a confirmed listing.
- **Fix.** After 500 ms, the record is accepted from any replica. Only its creation needs quorums.
- **Cost.** That delay, once for each start of a node in that state.
- **Test.** `edit_of_a_copy_succeeds_if_only_one_remote_site_lists_the_id_secret`.
