# The simulation's wait for a clean scrub could time out without damage

- **Found by** seed 2000042012033 at c1bb3820: "node=b1 has no clean scrub cycle", after seven cycle ends and no damage.
- **Cause.** In the test. `wait_until_scrubbed` counts two cycle ends for each volume and two more, so eight for three volumes. Backlog seeds scrubbed every 30 s, and the timeout is 180 s.
- **Fix.** They scrub every 15 s. Other seeds use 3 to 9 s.
- **Second reading,** by a model that did not write the change. The count, its reset on damage, the timeout and the checkers are unchanged, so each wait still proves a clean cycle of every disk. A scrub finds damage sooner, so a read has less time to meet it first, but still more than in other seeds.
- **Limit.** Five volumes would again need the whole timeout. A seed rarely adds more than three.
- **Side effect.** The new schedule found [a bug in membership](../membership/full-joiner-stops-site.md).
