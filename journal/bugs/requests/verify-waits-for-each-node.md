# A verification waited for the nodes of a site one after another

- **Found by** simulation seed 502445, with the checker `Deadline`.
- **Symptom.** `verify` gave no answer in 10 s while the links to a site of four nodes failed repeatedly.
- **Cause.** It tried each node in turn, and each call could take its whole timeout.
- **Fix.** After the likeliest holder, it asks all others at once.
- **Cost.** A second copy at a site may be verified too.
- **Test.** `verification_ends_in_time_although_no_node_of_a_site_answers_it`
