# Admission: one kind of budget, shared between users

**Problem.** Every limit of a node was first come, first served, and several were taken by what a client
*said* or by how long it took:

- Two connections that stated a body of 96 MiB and sent a byte every 5 s reserved 1.5 GiB, all that large requests may use.
  Their token had no rights.
- Two users with 64 idle uploads each filled the table for an hour.
- Eight TLS handshakes that never finished took every slot of a shedding node.
- Found while reading the code: a slow body counted as a slow *pending* request, so slow clients could lower that ceiling to 64
  and then fill it. One user could also hold all 4,096 requests, and one address all connections.
- Sixty listings of 10,000 files with a 16 kB message took 11.7 GB, although they reserved 0.6.

## Sharing

| option | verdict |
|---|---|
| A minimum rate for bodies | A client just above the rate blocks as before, and a real slow link fails. Not built. |
| A fixed share for each user, such as a quarter | A build farm is one user and needs most of an idle node, and four users still fill it. Not built. |
| Cancel the heaviest user's requests | Exact, but every handler would have to be safe to cancel. Built only for uploads, whose loss a client already handles. |
| A user gets more only while holding at most twice what is free | Built. It is the dynamic threshold of shared-buffer switches, and costs one comparison. |

One user gets two thirds of a limit, and each further one two thirds of the rest. So it takes five users at their share to
refuse a download its 10 MiB, and eight to use up the requests. That is a defence against accidents and single bad clients, not against
many cooperating tokens. The price is that one user can no longer have the last third.

A body now reserves at most twice what has arrived. A token that may write nothing is refused before its body is read. A handshake counts for 25 ms,
after which it waits for its client and costs no processor time.

## Can the four mechanisms be one?

Two of them are now. The fixed budgets and the ceilings on pending requests, and with them the connections and handshakes, are rows of one table of
`Budget`s, with one `acquire`, one release and one sharing rule. `pending` only computes a ceiling.

The other two stay:

- The *backlog* probe counts nothing. It refuses by the scheduler's delay, and [overload.md](overload.md) measured it against
  a limit on requests in progress: 6,301 completed reads a second against 3,017.
- The *job queues* are at the holder, not at the node that a client calls. They make jobs wait instead of refusing them, serve replication too,
  and run in the simulation.

## Long messages

Each `Version` had its own copy of its change's message, made by the catalog, again by each message between nodes, and again by the client. The page was
cut to 8 MiB only after it was built. And the reply to a change repeated the message for each file: 1.6 GB at the stated limits, more than the client
accepts, so such a save could never be acknowledged.

- The catalog now stops a page when its variable fields exceed 384 bytes for each entry of the limit, which the reservation covers.
  A listing of all depots reserves a page for each node.
- Long messages are interned when they are read or parsed. That also covers the lookup of 100,000 parents, and the client's listing.
- With `Prefer: messages-once`, a reply has each message once. It cannot be the default, because the documented version has its message. Without it, a page is
  bounded, and the reply to a change is streamed.

Sharing the message by making `Version` point to its change was the first idea. It changes every message between nodes and still leaves the JSON.
