# A parity test timed out in its set-up

**Found by** CI, once, on a machine that needed 1.5 times the usual CPU time for the build.

**Symptom.** In `test_erased_node_and_lost_disk_are_rebuilt_without_the_wan`, a first save of 9 MiB had no reply within the client's 15 s, twice. The printed log said that the site reached no second site.

**Cause.** The set-up sent 48 saves of 124 MiB at once. They share the cores, so each takes as long as all together: about 5 CPU-seconds, 40% of them in the kernel. A cluster with less than a third of a core fails that.

| cores of the eight nodes | 0.4.0, release build | main, development build |
|---|---|---|
| all, at a load average of 120 | not run | 2 to 4 s |
| a half | passes; the slowest save takes 13 s | passes after 9 timeouts |
| a quarter | fails like CI | fails like CI |

Why the CI machine gave the cluster so little is not known. 32 runs in which random nodes were stopped for up to a second showed no hang: the slowest save took 4.3 s.

**Wrong guess.** The failure detector. The messages about the second site came from the test's own shutdown, after which the log was printed. It is now printed before.

**Fix.** The test was wrong: its subject is the rebuild, but its set-up was also a benchmark. `save_histories` saves the same versions four files at a time. No assertion or timeout has changed.
