# Proving the upgrade

## Problem

The format fixtures show that old data directories open. They have no certificate, token, workspace or configuration of the
release, and run none of its programs.

## The release's own tests against the new nodes

| suite of 748b64b | passed | failures |
|---|---|---|
| HTTP acceptance | 105 of 106 | one expects two manifests under one tag name, each of no files |
| Python client | 14 of 14 | |
| CLI, with the released client | 51 of 54 | three bound the bytes of a download |

The three have one cause: encodings above 4 MiB have delta format 2, which the released CLI cannot apply, so it downloads the
whole file. The changelog names both causes.

None of these suites found the one break that stops a cluster: a node refused to start with `transport.restarts_bbr`, which the
release documents and which had been removed. It is accepted again, without effect. A comparison of the configuration structs found no other removed key.

## What CI runs

The old suites take six minutes, and would need a list of expected failures. Stored fixtures cannot run an old client. So
`scripts/test-upgrade` builds the release without optimization, in about a minute on 32 cores, and runs five tests and the old Python
suite in 25 s. It uses a target directory of its own, since Cargo identifies a workspace's crates by relative path and modification time.

The first start is killed when the first new file appears, and 14 more at delays of 5 ms to 1 s. These moments are timed, not enumerated.

## A wrong suspect

A simulation thread once panicked because it spawned a task without a runtime, and the drop of a payload's lease, which spawns, looked like a
way to abort a node. A node spawns through a `Handle`, which works on any thread. Only the simulation uses `tokio::spawn`, and it
dropped its clients' `LocalSet` outside the runtime's context. That was found by reading; the panic was not reproduced.
