# Slow links, interruptions, proxies and load balancers

## A slow link sent everything three times

**Problem.** A save of eight 1 MB files at 5 Mbit/s sent 3.2 times their bytes, and 2.4 times at 100 Mbit/s. The client hedges a request when its node
leaves a probe unanswered for 25 ms ([client-failover.md](client-failover.md)). But its own uploads had put 240 ms of queue in front of the probe.

| option | verdict |
|---|---|
| Count written bytes as a sign of life | The kernel takes megabytes at once, and a proxy more. Acknowledged bytes need `TCP_INFO`, which differs on each platform. |
| Wait as long as the transfer should take | A new process knows no rate, so a paused node would cost it seconds. |
| Hedge if another node answers one probe | A full queue drops packets, and a lost SYN looks like a pause for a second. |
| Hedge if another node answers 12 probes in series while this one answers none of five | Built, for transfers above 32 KiB. |

The first three were rejected on paper. The control probes pass through the same queue, so the wait scales with the congestion and needs no estimate. On an idle LAN it adds
12 round trips. Through `tc` with a queue of 100 packets, the link now carries 1.05 times the content at 5 Mbit/s and 1.04 times at 100, headers included.

## An interrupted save started again

Large files resumed by their upload id, but a staged file's receipt lived only in the process. Asking the node whether it holds a hash would need no client state. But it costs every save a
round trip, and it makes a hash a key to content: a branch shares its storage key with files that its user may not read. So the workspace appends the receipts to a file. It is never synced,
because the commit checks each receipt, and one that is refused makes the client stage everything again.

Batches also closed only *after* they had passed 2 MiB, so files of 2 MB went in pairs and 64 MB were in flight. Now at most 32 MiB are lost.

## A load balancer broke uploads

An upload is three requests, and it lived on the node that got the first. Worse, a repeated creation made a second, empty upload at another node, which a save without `Deltastore-Hash` could store.

- Sending the upload and the save as one request would fix only this client, and not resumption.
- Choosing the upload's node by the hash of its id costs every direct client a hop.
- Built: a node that lacks an upload asks the others of its site, and relays to the one that has it. A direct client pays one round trip in the LAN at the creation.

A client that could reach only the balancer also tried every node first, with a doubling wait. A configured URL that is no node, and has answered, is now the second choice.

## Proxies

Both clients follow curl: only `https` URLs are tunnelled, and loopback is not special. Python's `urllib` knows no address ranges in `NO_PROXY`, so the package matches them itself, and
one test runs the same cases against both clients. `ALL_PROXY` is ignored, because it usually names a SOCKS proxy.
