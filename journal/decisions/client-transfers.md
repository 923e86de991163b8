# Large files through the CLI

**Problem.** `put` of a 2% edit of 256 MiB should take half of rsync's time and no more of its bytes,
and `get` at most twice the time of `cp` plus `b3sum`, in 256 MiB of memory.

**Roofline.** A save is four passes over the file, one after another: the holder's signature, the
client's search and hash, then rebuild and hash at the holder and at a second site. Each is parallel,
so the time depends on free cores. A read is bound by the writes to its output, which the kernel
serializes for one file: the floor is about the time of `cp`.

## Results

`deltastore-bench large-file --peers rsync`, 3 sites of 3 nodes, no content cache, incompressible
content, on an otherwise idle 32-vCPU AMD EPYC virtual machine. Three runs.

| | run 1 | run 2 | run 3 | goal |
|---|---|---|---|---|
| median `put`, s | 0.185 | 0.183 | 0.185 | |
| rsync / `put` | 2.69 | 2.88 | 2.51 | >= 2 |
| worst `get` of all 20 versions, s | 0.827 | 0.140 | 0.132 | |
| `get` / (`cp` + `b3sum`) | **8.0** | 1.13 | 1.21 | <= 2 |
| first `put` / rsync's first copy | 4.3 | 1.8 | 2.5 | |

Traffic for one edit was 5.08 MB up and 4.69 MB down, against rsync's 5.70 MB. The client's peak was
66 MiB.

Run 1 missed the read goal. It was the first on a fresh virtual machine, whose vCPUs waited 47 s for
the host (11 s and 5 s in the other runs). A slow `get` that I profiled on another machine had 65% of
its samples in the kernel's zeroing of new pages, so memory that the guest had never touched is the
likely cause; I did not confirm it for this run.

With client and nodes pinned to four cores of a machine at a load average of 56 to 96, both goals were
missed: `put` took 0.625 s against rsync's 0.636 s, and the worst `get` 1.46 s against 0.18 s.

Peak memory for a 2 GB file, one run on a busy machine: first `put` 45 MiB, `get` 57 MiB, `put` with
400 MiB rewritten 143 MiB, delta `get` of that 79 MiB.

## Download variants

`experiments/client-downloads/build`, then `run`, on the idle machine, with the default caches warm.
Medians in ms for the same three runs; each variant differs from the product in one thing.

| one `get` of 256 MiB | wall | client CPU |
|---|---|---|
| `cp` | 92, 110, 94 | 92, 106, 98 |
| product | 102, 113, 103 | 381, 427, 404 |
| without `fallocate` | 120, 125, 119 | 418, 430, 418 |
| without a lock around writes | 97, 97, 105 | 445, 469, 437 |
| ranges always spread over the site | 105, 112, 108 | 389, 421, 402 |

| 24 processes get the same version | wall |
|---|---|
| holder only | 1,210, 987, 995 |
| product: the holder until it is slow, then the site | 925, 835, 834 |
| always spread | 955, 802, 738 |

- `fallocate` gains 9 to 15%, and reports a full disk before the transfer.
- I expected the lock to save time, because the profile showed writers spinning on the inode lock. It
  saves 8 to 14% of the CPU and no time; in two runs it cost some. It stays for the CPU.
- I expected spreading to slow a lone reader. With warm caches it does not, and always spreading was
  the fastest for many readers in two runs of three. The product still starts at the holder, since an
  uncached range costs a second transfer inside the site; that cost was not measured.
- In a C model of the writes on a busy machine, `mmap` (220 ms) and `readahead` before each write
  (321 ms) both lost to `fallocate` with locked `pwrite` (88 ms; `cp` 136 ms).

## Start-up

Medians on the idle machine: `--version` 1.6 to 2.2 ms, `heads` 5.4 to 6.3 ms, `get` of 30 KiB 7.2 to
8.1 ms. The runtime starts on first use, and the system's CAs are loaded only for an `https` URL
without a CA file. Caching the layout on disk would save one local round trip, so it was not built.

## Not done

The holder hashes each part of a range request although nothing uses that hash: 9% of its samples in
one profile of a `get`.
