# The present omitted a save from a site with a wrong clock

- **Found by** the simulation.
- **Symptom.** A simulation scenario, after unrelated changes had shifted its timing, got number 0 for a time just after a depot's first save.
- **Cause.** By reading: a change with a far future stamp gets the leader's time less 250 ms, which a new leader's rounds can exceed.
- **Fix.** The allowance is 1 s. It is still an estimate, since such a stamp does not say when the save was acknowledged.
- **Cost.** Such a change can appear up to 1 s early, in times that nobody has asked for.
- **Test.** `present_includes_the_saves_of_each_site_although_one_clock_is_30_days_ahead`
