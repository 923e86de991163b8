# An unforced save passes a lock that its site has granted or listed

- **Found by** a model tester on real processes, and by simulation seeds 4024406, 4032323, 4070585, 4083937 and 77007711.
- **Symptom.** A site answered a lock request with 201, or listed the lock, and then stored another user's save of that file.
- **Cause.** The grant ignored a failure to tell its own site. A listing read one replica and wrote nothing back. A replica that lost an applied entry got it back from its catch-up as undecided, which the check of a save ignored.
- **Fix.** A grant, a listing and a 423 first make a local quorum apply the log, counted with generations. A save that such an undecided entry would block updates the log first. The simulation's checker now holds a site to every lock that it has granted or listed, under all faults.
- **Cost.** A lock request needs a quorum of its own site. A listing with locks takes one more LAN round trip. A save without a conflict costs the same.
- **Tests.** `crates/simulation/tests/scenarios/depot_log/lock_enforcement.rs`. If a grant ignores its failed confirmation, the scenarios of seeds 4024406, 4032323, 4070585 and 77007711 fail. If a check ignores the recovered entries, that of 4083937 fails.
