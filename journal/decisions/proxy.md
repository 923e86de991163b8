# A caching proxy that shares what equal rights may read

## Problem

A cloud farm or an outsourcer had to be a full, voting site, or send every machine over the WAN. The goal: 100 agents clone through one proxy, 80 ms and 200 Mbit/s from its site, for 1.1 times one clone's WAN bytes, and the site still decides every read.

## Authorization

| option | WAN bytes for each agent | verdict |
|---|---|---|
| forward each request's lookups and pages | about 250 bytes a file: measured once at 190 for a compressed lookup and 60 for its page | not built; computed to be 4 times one clone for 100 agents and files of 8 KiB |
| join equal requests of one token | the same for agents that have their own tokens, or start later | not built |
| trust a lookup for some seconds | little | not built; it serves what the site would refuse |
| **read scopes** | one `GET /v1/whoami` of 900 bytes for each burst of requests | chosen |

On request, the site adds a *read scope* to its reply: keyed hashes of the token's readable paths with the layout's epoch, restores and recoveries, and of the set of purged contents. Those decide every lookup and every numbered page. So the proxy asks only for the scope, and shares lookups and pages within it, also between users.
**Whatever else comes to decide those replies must enter `Call::compute_read_scope`.** A page's stamps have [a header of their own](../bugs/clients/proxy-page-keeps-old-stamp.md).

- Requests of one token share a check only if it began after they arrived. That costs up to two round trips, and no staleness.
- A result is shared only if its own reply named that scope, since another node may lag. The site names none if a purge arrived during the request.
- The purges are hashed, not counted: two nodes can each know one of two purges.
- A refusal, or a failed fetch, is never passed to another caller, because it names a user or a path.

## Contents

The proxy serves only the content itself, from the ordinary content cache, so no chain or base needs a filter. That costs the local network a whole file for each edit. Compressed chunks stay in memory, so 100 agents cost one compression.
A content is served only after its whole hash has matched, so a cold large file is not streamed: 50 MiB at 1 MiB/s made the CLI and the Python client time out once, join the running fetch, and finish after 51 s with 1.002 times the bytes.

Clients find nodes in `GET /v1/layout`, and ignore those without a valid URL. So the proxy clears the URLs, and needs no change in any client. It answers `/healthz` itself, since waiting clients probe every 10 ms.

A write goes to the first node that accepts a connection, and never to a second one. Its body is streamed, and a lost reply is 504.

## Purges

The list of purges needs the admin right, which a proxy should not have. It keeps one version for each content, with the purge hash under which it was allowed, and looks up again only after that hash has changed.
The cache then erases all that is *not* listed, and overwrites the gaps in packs. A list of what to erase would miss second copies, evicted index slots and what a killed process wrote.

## Measurements

`experiments/proxy/measure.py`: a debug build, one node at each of two sites, plain HTTP, an empty cache, both directions counted. The machine had a load of 150 to 300 on 32 cores, so only the bytes count, and each figure is one run.

| tree | one direct clone | 100 agents, one token | 100 agents, own tokens |
|---|---|---|---|
| 114 real assets, 76 MB | 59.1 MB | 1.010 | 1.026 |
| 3,000 random files of 8 KiB | 25.3 MB | 1.038 | 1.067 |
| 184 similar scenes, 36 MB | 2.8 MB | **1.20** | **1.59** |

An agent costs 6 KB with a shared token, half of it the layout, and 16 KB with its own. So the goal needs a clone of at least 6 or 16 MB. A layout of more nodes is larger.

## Wrong guesses

- The first version took only the path's last version as a base, and the third tree cost 3.0 and 3.4 times. A clone names other files of the same storage key as bases. The proxy now looks up the client's base, and prefers it.
- The first measurement gave 16 times, for a tree of 1.5 MB, because `clone` still read `/v1/list`, at 600 bytes a file. That listing is not cached, nor are `/v1/tree`, the pages of tags, and the heads that have no number yet.

## Not done

- Contents of up to 64 KiB are no bases, since they are in packs.
- Replies in progress have no common limit of memory; each holds a few MiB, mostly shared.
- A hit is faster than a miss, which tells a reader that someone has fetched those bytes.

## A delayed body

A second reader found that `/v1/read` took the caller's scope before it read the body. A client that delayed its body got cached contents after their purge or denial; a test reproduced that.
The proxy now asks again after the body. It still asks before, so that only a valid token takes memory. That costs a batch one more WAN round trip, and the figures above predate it.
