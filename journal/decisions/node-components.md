# Splitting `Node` into components

**Problem.** Everything in `cluster` was a method of `Node`: 241 methods in 48 files, with 25 files in one import cycle. Any line could
touch any state, and the depot log was about to add more.

## The cycles

Most methods moved by file. Five dependencies pointed upward, and each needed a decision.

| dependency | options | choice |
|---|---|---|
| A call can bring a new epoch, which resets readiness, the acceptor, the audit and the follower. | A channel, or callbacks. With a channel, a request could see the new epoch with the old readiness. | `EpochObserver`, called under the lock of the view |
| A store error ends the start id or the term. | The same. | `StoreObserver` |
| A call to this node needs the serving component. | Encode it and use the network's dispatch, which copies every payload; or a table of handlers. | A table of weak references in `Rpc`, by request kind |
| Catch-up merges acceptors, and votes need the generation. | A trait, or two components. | `Replica` is below `Consensus`, and `Replicator` above it |
| `Peer` held the catalog's generation and the content's term. | | Each component has a `PeerMap` |

The acceptor and the generation had one lock. Two are safe because of their order: a vote changes the acceptor and then reads the
generation, and a catch-up changes the generation and then reads the acceptor.

A context struct with every component was rejected, because it would be `Node` again. The price of the explicit form is constructors
with up to 13 arguments. They were first called from six structs, one for each layer; one table in `node/components.rs` now defines
and constructs all components, in 230 fewer lines.

## Evidence that nothing changed

- On 200 seeds, all 33 counters of the simulation (saves, reads, faults by kind) equal those of 748b64b. The total virtual time is
  3,970 s instead of 3,965; the cause was not traced. Keeping the order of task starts and of random draws made this comparison possible.
- All 12 planted bugs and 18 reverted fixes are caught. One round of the fault harness had no violation.
- `deltastore-bench run studio --versions 30000 --rates 1000:10000 --duration-s 8 --cpu-duration-s 4` on an idle machine with 32 EPYC
  cores and data in memory, four alternating runs. The candidate is "Split Node into components that own their state" applied to 748b64b alone.

| median (range) | 748b64b | components |
|---|---|---|
| CPU s of the whole run | 175.8 (171.8 to 189.9) | 177.0 (168.9 to 187.4) |
| CPU ms for a save | 3.76 (3.43 to 4.23) | 3.63 (3.55 to 3.93) |
| CPU ms for a read | 0.30 (0.27 to 0.33) | 0.29 (0.28 to 0.32) |
| save p99, ms | 9.95 (9.60 to 10.56) | 9.76 (9.02 to 10.37) |
| read p99, ms | 3.15 (2.91 to 4.16) | 3.04 (2.80 to 3.33) |

## Two part caches

The store caches what it rebuilds, and `ContentReader` caches parts from any holder, with their hashes. They now share one type with the
version cache and the index's block cache. They remain two instances: the first is filled under a blocking lock, and the second while
it awaits another node, so one entry for both could make a rebuild wait for the read that needs it.
