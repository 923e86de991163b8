# The status hid a site that could connect to no other

- **Found by** a model tester.
- **Symptom.** `cluster status` said that nothing was degraded, while a site that only accepted connections lacked versions and refused saves.
- **Cause.** A node reported only what it knew that it lacked.
- **Fix.** A node's status has `unreachable_sites`, and `cluster status` has a line for each that answers the command itself.
- **Cost.** None. Between the return of a link and the next round of anti-entropy, a node still does not know what it lacks.
- **Test.** `status_hides_site_with_one_way_cut.py`.
