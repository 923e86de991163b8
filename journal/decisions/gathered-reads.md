# One call to each owner for a batch of short files

## Problem

At full size a site's 100 mounts read five million tiny files, a directory of 20 at a time. The node that got a batch read each file like a large download: its own choice of holders, hedge, timers and call. That took 145 µs of the nodes' CPU time for each file, so a site spends 750 s on it, beside the saves.

## Where a farm's time goes

`mount-farm --files 1100000 --mounts 20` on two sites of 12 nodes, with release builds on 16 cores of a machine with a load of 100 to 180. Each mount lists 110,000 files and reads 11,000.
Cells are three alternating runs, in order, after a restart of the nodes. The first run of the old code and the last of the new met the highest load, as the rows of the program show, whose code is the same.

| CPU µs | before | after |
|---|--:|--:|
| for a read file: the site's nodes | 211; 170; 177 | 108; 113; 153 |
| the mount | 165; 149; 148 | 115; 138; 158 |
| the program, mostly in the kernel | 78; 51; 50 | 36; 46; 55 |
| for a listed file: the mount | 8.8; 8.4; 10.4 | 6.4; 6.7; 9.5 |
| the program | 3.3; 3.1; 4.2 | 3.3; 3.3; 5.2 |
| the site's nodes, with cached pages | 0.8; 0.8; 1.0 | 0.8; 0.7; 1.9 |
| **CPU s of a replica above another node's**: first listings of the tree | 2.4; 2.1; 2.1 | 2.0; 2.0; 2.4 |
| listings and reads, with cached pages | 0.02; 0.06; 0.04 | 0.02; 0.06; 0.09 |
| a mount's peak memory, MiB | 160; 166; 170 | 139; 139; 139 |

The first row is this change. The rows of a listed file, and the memory, are [the listing's](compact-listings.md).

**The catalog replicas no longer do the mounts' work.** I had expected to find some. They read the tree once for each shared number, at about 7 µs a file, and a read with a proof does not reach them. What the saves share with a farm is every node's CPU time for reads.

By the code, a directory of 20 files takes two HTTP requests, and 18 calls between nodes before this change, 10 after it. The kernel sends two requests for each listed directory, and two for each read file.

## Options

| option | verdict |
|---|---|
| The client asks each owner | Ten HTTP requests in place of ten calls, and more work on the client machines, which are the busiest. Not built. |
| Tiny contents in the tree's page | A mount could serve them long after a purge or a revocation, and pages would carry ten files for each that is read. Not built. |
| One storage key for each directory | One call, but it changes the placement of all contents. Not built. |
| The first file joins its siblings' batch | It would save one request in two, but a sibling without a reachable copy would delay it. Not built. |
| One call to each owner, and the old path for whatever that does not deliver | Built. |

The owner serves each content as it serves a single chunk, so its checks are the same. The gathering node checks the purges of each version and of its chain, and shares the cache of single chunks.
An owner that has announced its slowness gets no such call. A suspected owner ends the call at once, and a late one starts the single reads within the budget of hedges.

## What it costs

- A read beside a slow owner reaches the spare copy after two hedging delays, not one.
- Concurrent batches for one uncached directory each call the owners. Single reads wait for each other.

## What stands in the way

- **The least is about 50 µs a file**: ten exchanges for 20 files, at the 35 µs of kernel time for a file that the old profile shows, and the owner's lookup. The rest has no function above 2% but `memmove`.
- A mount's reads are serial: 2,500 directories of two hops each are 30 s at a round trip of 6 ms.
- The saves' wait beside a farm cannot be measured on one busy machine, where the mounts take the nodes' cores.
- Parity and recompression of a newly saved tree run for minutes. In one run they used twice the CPU time of the 20 mounts' reads.

## Two seeds whose checker was wrong

Seeds 20175 and 30598 reported a wrong chunk of a batch, seconds after a byte of that content's file had been flipped. An owner sends its stored encodings unchecked, as the guarantees say of `/v1/read`:
the client checks them, and then asks for the rebuilt content. The simulation's `read_batch` lacked that second step.

It now takes it, but only for a chunk whose own checksums fail, in a request that began before the end of a disk fault which flipped bytes. The second reply must be the content.
A chunk that decodes to other bytes, or a damaged one at any other time, is a violation as before. Every other chunk must now pass its checksums too.
Tests: `damaged_chunk_of_a_batch_is_followed_by_the_intact_content` and `checker_reports_a_damaged_chunk_outside_a_corruption`.

Seed 500009100087 showed the same for a spare copy: the simulation had changed a byte of one, and a `node remove` made its node the owner, which sent it unchecked. The checker now takes the client's second step there too, only at a node whose spare copies were damaged, and checks its result as before.
