# A denial applied to admins

- **Found by** model testers, on real clusters.
- **Symptom.** After `access deny everyone PATH`, an admin's `verify` skipped those files with status 0, and `purge` was refused.
- **Cause.** The evaluation ignored the admin flag, although the manual exempts it.
- **Fix.** No denial matches an admin token, or its download tickets.
- **Cost.** None.
- **Test.** `denial_limits_no_admin`.
