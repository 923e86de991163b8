# Reads beside full replicas, and files with many heads

## Two full replicas that each lack a change

A read repairs a majority until it holds the answer. Two full replicas can take nothing, and if neither includes the other, no state is on
a majority. The third replica has everything, but answering from it alone would let a later read of the two show half of a change.

Merging the heads of the two works for one file, but not for a listing or a log, which pin one replica's state. Instead the two *defer* the
repair: each notes the third in memory, and answers no read until it has copied from it. Every majority then includes a replica that has
the state or refuses. If the third is down, the note is dropped, and what only it had is missing at that site as after a crash.

## Three full replicas of which none includes a majority

Three saves, each acknowledged by another pair, leave no replica with all of them. The same mechanism covers that, with a replica at another site
in the part of the third: it copies from a local majority and is pinned, and the local replicas defer to it. They change to another remote
replica only when that one is down, because the second has not copied the first. Reads then take several WAN round trips, until there is space.
A site that is both full in this way and cut off still gives 503.

## Many heads

4,300 heads with messages of 16 kB exceed the 64 MiB of one message between nodes. That failed `/v1/heads`, and also every listing, feed
and tree that held the file, since a page ends only after a file.

Paging by default would hide heads from existing clients. So a quorum now agrees on the ids alone, and the reply streams the versions in
batches of 512; `limit` is optional. Listings, feeds and trees leave out the messages beyond 16 MiB, and the receiving node fetches them by id.
