# The web page of a cut-off site looked current

- **Found by** a model tester.
- **Symptom.** Old locks, heads, changes and conflicts had a fresh time and no mark.
- **Cause.** The mark depended only on the age of the request.
- **Fix.** Each view also reads the cluster's status. It is marked if too few sites answer, or if this site lags by over 10 s.
- **Cost.** One request for the status of each node, for each view.
- **Test.** `test_views_of_a_cut_off_site_are_marked`.
