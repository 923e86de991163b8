# A command waited forever on one dead connection

A model tester found this in 0.3.0, with a paused node behind a load balancer, and with a network that dropped the packets of one connection.

- **Cause.** Liveness was known only for a URL, whose probes succeeded on other connections. The wait for a reply had no timeout.
- **Fix.** Each attempt has a deadline that its body extends, and that allows for the documented work. Then the pool is replaced, and the retry timeout starts again. The client cannot know the work of a read or a restore step, or the speed of a buffering proxy, so it allows much more after its first timeout.
- **Cost.** A healthy request of unknown work that takes over 30 s is repeated once. If the node of a large save hangs after the last byte, behind a balancer, the wait is 4 s for each MiB.
- **Tests.** `request_on_a_dead_connection_is_repeated_at_the_same_url`, and those in `transport/deadline.rs`.
