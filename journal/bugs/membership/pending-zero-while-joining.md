# `PENDING` was 0 while a site was joining

- **Found by** a model tester, who followed the manual's recovery of a diverged site.
- **Symptom.** Just after `site rejoin`, the status showed the diverged nodes together with `PENDING` 0 at the other sites. Emptying those nodes erased the only copy of acknowledged versions.
- **Cause.** The other sites start their audit only when the site becomes active.
- **Fix.** A node counts 1 while any site is joining. The cluster's status also counts 1 for a node that answered in an older epoch than another.
- **Cost.** None.
- **Test.** The scenario `active_sites_are_pending_while_another_is_joining`.
