# A save while its holder hangs

**Problem.** With one of a site's three nodes paused, 7 to 22% of workspace saves exited with 4 or 3.

The hedged attempt reached a node without the base, which refused the delta and asked for the whole content. The first attempt was still waiting,
so the failover turned that refusal into an unknown outcome, and the code that resends ran only for a plain refusal. The next save then had other
bytes and the same parent, and the paused node later stored the first.

**Decision.** A refusal of an encoding belongs to one attempt, which sends the whole content to the same node. Resending after the failover had
ended was rejected: a second failover does not know that the first may have committed, and could report a final error for a stored save.

24 workspaces with eight edits of 8 MiB each: 0 of 192 saves failed in each of two runs, the slowest after 3.1 and 0.8 s.

No test had found it, because the fault harness and the simulation did not use the client's uploads. The harness now runs a real workspace at each
site. The simulation cannot run the client, whose sockets are not injected. It sends the same signature deltas and resends them whole, but does
not hedge, so it would not have found this fault.
