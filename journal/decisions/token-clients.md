# Making token deltas at the client or at the node

## Problem

A token delta needs the base. The node has it. A workspace has only its signature, because the user has overwritten the file.

## Bytes of an upload

kB, mean of six edits of seed 1:

| the client has | PNG | EXR | TIFF | FBX | `.blend` | zip |
|---|--:|--:|--:|--:|--:|--:|
| the signature of the bytes | 21,427 | 12,303 | 5,688 | 13,328 | 2,479 | 1,084 |
| the signature of the tokens | 9,331 | 13,659 | 6,789 | 6,328 | 759 | 923 |
| a copy of the base, before the matcher was improved | 830 | 1,436 | 2,312 | 1,593 | 208 | 437 |

I expected a signature of the tokens to be enough. But around a brush stroke a match changes every few dozen bytes, so no block survives. It was not built.

## Times

Three sites of one node and a client, on separate virtual machines of four cores, with HTTPS, 80 ms and 200 Mbit/s between sites. Means over the six files of
seed 2, in ms; one run of three edits on the LAN and two at 50 Mbit/s, at "Copy a compressed file while its save waits for the other sites".

| | save, LAN, edits 1 to 3 | edits 8 to 10 | save, 50 Mbit/s | sync, LAN | sync, 50 Mbit/s |
|---|--:|--:|--:|--:|--:|
| the release: plain deltas | 669 | 762 | 2,256 | 221 | 1,624 |
| the node makes the token delta | 709 | 804 | 2,808 | | |
| the client makes it from a copy | 693 | 720 | 812 | | |
| the client applies it, two runs | | | | 198, 220 | 342, 386 |

The release's sync is a lower bound for a node that restores the versions and sends a plain delta.

## Decision

The client makes the delta if it has a copy, and always applies one. It is as fast on a LAN, 3.5 and 4.5 times faster on the slow link, and takes work off the
nodes. Copies are kept only of compressed files that this workspace saved, up to 1 GiB, and are written while the save waits for the WAN. A build machine has none. The [content cache](content-cache.md) has since replaced these copies.

## The goal of 385 ms is missed

On the LAN, tokens turn the wait for the WAN into about as much CPU time. A core of those machines scans 85 to 140 MB/s, matches 105 to 215 and reads 40 to 73.
For the mean file of 30 MB on four cores, two scans, the match and the remote site's verification take about 310 ms. With 80 ms of round trip, 35 ms of WAN
bytes and 55 ms to start and hash, the roofline of this design is 480 ms there. A trace of a TIFF save showed 55 ms before the encoding, 245 in it, and 300 for the reply.

Not built, with estimates:

| change | saves |
|---|---|
| keep the base's tokens beside its copy | one scan, 60 ms, for 2.6 times the disk space |
| other sites tokenize the base while the client encodes | half of the verification, 60 ms |
| announce a delta of up to 16 MiB before the origin has verified it | about 100 ms for the `.blend` |
| convert only the streams that changed | most of the client's work for EXR, TIFF and zip, and none for PNG; needs pieces that do not depend on the offset |
