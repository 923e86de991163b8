# Upgrading all nodes together

## Problem

Every release so far changed the peer protocol, so an operator stopped all nodes by hand, and commands failed until the last had started. Supporting two protocols at once would double what the simulation must cover.

## Decision

`cluster upgrade` has each node run its own command line with `--check`. So the installed binary itself reports its release, its protocol and its hash, and parses that node's configuration.
If all agree, each node finishes its requests and calls `exec`. The supervisor sees the same process.

| option | why not |
|---|---|
| Exit, and let the supervisor start the node | The unit waits 2 s, and `dev` restarts nothing. All ports are closed meanwhile, and a command that has never reached a node gives up after 1 s, since that suggests a wrong URL. |
| Raise that second | Every mistyped URL would then take 15 s. |
| Pass the socket as descriptor 3, as systemd does | It needs `unsafe` or another crate. As stdin it needs neither. |
| Repeat the request until all have switched | A node whose file changes again would restart in a loop. A node that misses the request is named instead; the others treat it as down. |

## Measured

Nine nodes on an overloaded machine, 80 ms between sites, under `studio-day` with 9 saves and 10 polls a second. The new binary had another protocol version. Each row is one run.

| | `cluster upgrade` | commands that failed | slowest command |
|---|--:|---|--:|
| all nodes up | 4.2 s | 0 of 446 | 1.4 s |
| one node killed just before, and skipped | 3.7 s | 0 of 457 | 5.0 s |

In the second run one of 682 replayed requests failed: a staged frame was `unavailable`, which the libraries repeat and that generator does not. A start that migrates a large catalog was not measured: beyond 15 s, commands fail.

## Wrong guess

I took a down node for harmless. With one node at each site and one of them down, the other two never became ready: after a restart of all, a replica needs a quorum at every other site,
since its own disk may be old. The command now refuses that case before it restarts anything.
