# Tokens and rights

These choices were made by reasoning and checked by tests; no alternative was built or measured.

## Signed tokens, stored revocations

A stored token needs a catalog read for each request, or a cache of all tokens on every node, and a new
one works at another site only after replication. A signed token needs neither, so only revocations
are stored, as files in the system depot. They inherit two-site durability and repair.

A node cannot tell that its disk is old, so a revocation list from its own disk may lack an entry. It
therefore refuses requests until it has read the list from a quorum. That rule collided with two others:

- A node that waits for an unreachable site must still serve reads by version id, but its own site has
  no quorum. Listings of the system depot now fall back to other sites.
- With no ready quorum anywhere, the way out is `site mark-lost`, which needs a token. That one change
  is accepted on an admin's signature alone. The price is that a revoked admin token works for it at a
  node in that state.

## Listings for a token with partial rights

| option | problem |
|---|---|
| list the whole prefix and filter | a reader of two small depots pages through every depot between them |
| list each right by itself | each listing pins its own state, so a change across `game/art/` and `game/audio/` can appear in part |
| one listing for each depot, over the common prefix of its rights, filtered (chosen) | it may scan unreadable files of that depot |

The cursor of a filtered page may name an unreadable file, so it is encrypted.

A right ends at a segment boundary, unlike the prefix of a listing. Otherwise `--read game/art` would
silently include `game/artists-salaries`.
