# Figures of 0.3.0 beside the release 49ab8a7

Two series, each on a fresh machine: `49ab8a7` against `3279bc3`, and before that against `d43b30b`. Each ran the two commits
alternately, the release first, three times each and without a warm-up. A cell lists the runs in order. No run was discarded or failed.

## Setup

| | |
|---|---|
| machine | an otherwise idle virtual machine with 32 vCPUs (AMD EPYC), 125 GiB of memory and ext4 on a virtual disk; its host had other tenants |
| cluster | 3 sites of 3 nodes and all clients on that machine, over loopback without TLS; 80 ms and 200 Mbit/s emulated between sites |
| builds | `cargo build --release`; the newer commit's `deltastore-bench` drove both binaries |
| assets | 13 files, 471 MB in all, with procedural content and edits from a seed (60493) that nothing was tuned on. Blender, ImageMagick, OpenImageIO, SoX and zip wrote them; the Unity scene comes from a template. Three edits of each were saved |
| compressed | the ZIP, FBX, EXR, PNG and TIFF files and the compressed `.blend`. The other seven count as uncompressed, the run-length encoded PSD and the DDS included |

```sh
deltastore-bench assets ASSETS --versions 4 --binary BINARY --wan-rtt-ms 80 --wan-mbit-s 200 --no-peers
deltastore-bench run studio --binary BINARY --wan-rtt-ms 80 --wan-mbit-s 200 \
    --versions 2000 --rates 300:3000 --duration-s 8 --cpu-duration-s 2
```

Limits of the method:

- Each edit follows the save of its base at once, so the bases are cached. [cached-heads.md](../decisions/cached-heads.md) has a cold base.
- The nodes' CPU time is that of all nine until the result is replicated. It includes background work in that interval, so the figure for a sync varies widely.
- Stored bytes are a difference of the site's total. For `49ab8a7` they vary between runs and were once negative, so compare the WAN bytes for a single file.
- The assets were generated again for each series, and the programs' output is not byte-identical between two generations.
- The `studio` history is small and its step is short: a p99 of saves rests on about 2,400 of them. It does not show peak throughput.
- The tag `baseline` was not run.

## What is worse or unchanged

None of these was profiled.

- In `studio`, the worst size class is closer to its limit in all six runs: 0.94 to 0.96 of it, against 0.85 to 0.91. The p99 of all saves is unchanged.
- In `studio`, the median CPU time of a save is 9% higher in one series and 4% in the other; the ranges overlap. Both commits miss the goals of 1 ms for a save and 0.15 ms for a read at this rate.
- An edit of the FBX file sends 8% more in the series of `3279bc3`, but stores 4% less in the other. An edit of the compressed `.blend` sends 7% less
  in the series of `3279bc3`, but stores 10% more in the other. The series differ in both the commit and the files' bytes.
- When four workspaces sync the change of 13 files, the nodes read up to 2.8 times the files' size under either commit, and the median is higher under the newer one.
- First saves are unchanged.

## 49ab8a7 against 3279bc3

| measure | `49ab8a7` | `3279bc3` | ratio of medians |
|---|---|---|---|
| save ms, all files | 279 / 274 / 288 | 194 / 195 / 202 | 0.70 |
| save ms, compressed | 393 / 387 / 406 | 236 / 237 / 246 | 0.60 |
| save ms, uncompressed | 181 / 177 / 187 | 158 / 159 / 165 | 0.88 |
| sync ms, all files | 93.9 / 75.9 / 81.9 | 47.8 / 49.4 / 53.8 | 0.60 |
| sync ms, compressed | 101 / 98.7 / 104 | 51.8 / 54.8 / 58.1 | 0.55 |
| sync ms, uncompressed | 88.2 / 56.4 / 62.6 | 44.4 / 44.7 / 50.1 | 0.71 |
| stored kB for an edit | 511 / 509 / 512 | 477 / 477 / 477 | 0.93 |
| WAN kB for an edit | 523 / 523 / 523 | 480 / 480 / 480 | 0.92 |
| nodes' CPU ms for a save | 2,257 / 2,140 / 2,239 | 362 / 344 / 441 | 0.16 |
| nodes' CPU ms for a sync | 567 / 538 / 550 | 16.7 / 55.9 / 62.8 | 0.10 |
| bytes read by nodes for a save, per byte of the file | 3.29 / 3.45 / 3.2 | 1.86 / 1.85 / 2.49 | 0.57 |
| the same for a sync | 0.476 / 0.35 / 0.455 | 0.121 / 0.389 / 0.159 | 0.35 |
| first saves of all files, s | 13.4 / 13.3 / 13.6 | 13.4 / 13.3 / 13.5 | 1.01 |
| clone s | 0.591 / 0.59 / 0.623 | 0.238 / 0.255 / 0.28 | 0.43 |
| clone: nodes' CPU s | 5.53 / 4.65 / 5.7 | 0.36 / 0.33 / 0.35 | 0.06 |
| change of 13 files: save ms | 1,612 / 1,616 / 1,422 | 506 / 594 / 543 | 0.34 |
| change of 13 files: save, nodes' CPU ms | 26,650 / 25,080 / 18,550 | 7,740 / 7,480 / 8,160 | 0.31 |
| change of 13 files: save, bytes read per byte | 7.04 / 7.06 / 2.77 | 1.95 / 1.95 / 1.95 | 0.28 |
| change of 13 files: stored kB | 7,732 / 7,732 / 7,517 | 7,056 / 7,056 / 7,056 | 0.91 |
| change of 13 files: WAN kB | 7,763 / 7,762 / 7,763 | 7,083 / 7,083 / 7,083 | 0.91 |
| change of 13 files: slowest of 4 syncs, ms | 1,714 / 860 / 800 | 949 / 678 / 689 | 0.80 |
| change of 13 files: syncs, nodes' CPU ms | 7,600 / 5,220 / 2,800 | 1,560 / 90 / 820 | 0.16 |
| change of 13 files: syncs, bytes read per byte | 0.309 / 0.877 / 0.0932 | 2 / 0.0597 / 1.47 | 4.74 |
| 1 small edit, median ms | 104 / 107 / 106 | 100 / 103 / 105 | 0.97 |
| 1 small edit, worst ms | 107 / 118 / 113 | 102 / 106 / 106 | 0.94 |
| 20 small edits, median ms | 127 / 131 / 130 | 119 / 124 / 125 | 0.96 |
| 20 small edits, worst ms | 134 / 137 / 133 | 126 / 129 / 129 | 0.96 |
| `studio`: save p99 ms | 91.1 / 91.1 / 91.6 | 92.2 / 91.6 / 92.2 | 1.01 |
| `studio`: read p99 ms | 2.38 / 2.32 / 2.33 | 2.35 / 2.33 / 2.58 | 1.01 |
| `studio`: p99 of latency / limit, worst class | 0.875 / 0.899 / 0.851 | 0.947 / 0.935 / 0.951 | 1.08 |
| `studio`: errors | 0 / 0 / 0 | 0 / 0 / 0 |  |
| `studio`: nodes' cores | 2.79 / 2.68 / 2.65 | 2.81 / 2.73 / 3.04 | 1.05 |
| `studio`: CPU ms per save | 5.86 / 5.92 / 6.11 | 6.48 / 6 / 6.88 | 1.09 |
| `studio`: CPU ms per read | 0.274 / 0.23 / 0.255 | 0.257 / 0.262 / 0.259 | 1.01 |
| `studio`: metadata B per version and site | 747 / 740 / 870 | 699 / 699 / 699 | 0.94 |
| `studio`: full copies / content | 24 / 24 / 24.3 | 23.9 / 23.9 / 23.9 | 1.00 |
| `studio`: WAN B per version and site | 2,014 / 2,264 / 1,998 | 2,163 / 1,877 / 2,107 | 1.05 |
| `studio`: peak memory of a node, MiB | 207 / 204 / 236 | 204 / 213 / 206 | 0.99 |

| file | commit | stored kB | save ms | save, nodes' CPU ms | sync ms | sync, nodes' CPU ms | WAN kB |
|---|---|---|---|---|---|---|---|
| `tiles.zip` | `49ab8a7` | 523 / 523 / 523 | 308 / 310 / 304 | 1,197 / 1,237 / 1,227 | 75.3 / 77 / 70.9 | 33.3 / 13.3 / 30 | 526 / 527 / 526 |
|  | `3279bc3` | 487 / 487 / 487 | 187 / 186 / 189 | 253 / 237 / 253 | 42.7 / 43.2 / 48.2 | 6.67 / 20 / 23.3 | 490 / 490 / 490 |
| `ambience.wav` | `49ab8a7` | 225 / 225 / 225 | 153 / 153 / 159 | 280 / 283 / 293 | 40.7 / 42.4 / 43 | 26.7 / 20 / 23.3 | 228 / 227 / 228 |
|  | `3279bc3` | 225 / 225 / 225 | 148 / 144 / 151 | 200 / 183 / 210 | 38.9 / 36.5 / 43.4 | 16.7 / 3.33 / 6.67 | 228 / 227 / 227 |
| `level.blend` | `49ab8a7` | 105 / 110 / 110 | 211 / 193 / 202 | 937 / 510 / 550 | 84.1 / 64 / 67.6 | 680 / 30 / 16.7 | 112 / 112 / 113 |
|  | `3279bc3` | 110 / 110 / 110 | 180 / 179 / 194 | 390 / 357 / 427 | 57.8 / 56.2 / 68 | 6.67 / 30 / 10 | 112 / 112 / 112 |
| `level.fbx` | `49ab8a7` | 881 / 881 / 884 | 470 / 483 / 507 | 6,330 / 5,240 / 5,167 | 115 / 130 / 144 | 1,260 / 1,710 / 1,727 | 895 / 895 / 895 |
|  | `3279bc3` | 961 / 961 / 961 | 285 / 289 / 307 | 683 / 693 / 1,593 | 56 / 71.5 / 72.3 | 40 / 507 / 613 | 967 / 967 / 967 |
| `level.glb` | `49ab8a7` | 75.1 / 69.8 / 75.1 | 172 / 149 / 174 | 2,043 / 947 / 1,697 | 73.1 / 46 / 55.1 | 717 / 477 / 467 | 77.2 / 77.1 / 77.2 |
|  | `3279bc3` | 75.1 / 75.1 / 75.1 | 142 / 144 / 148 | 260 / 167 / 180 | 31.6 / 33.3 / 37.6 | 20 / 6.67 / 16.7 | 76.8 / 77.3 / 76.9 |
| `level_compressed.blend` | `49ab8a7` | 207 / 191 / 204 | 386 / 390 / 426 | 3,257 / 4,677 / 4,723 | 88.6 / 103 / 112 | 723 / 1,570 / 1,373 | 214 / 215 / 215 |
|  | `3279bc3` | 198 / 198 / 198 | 211 / 207 / 215 | 300 / 273 / 323 | 50.3 / 47.9 / 51.6 | 26.7 / 26.7 / 23.3 | 200 / 200 / 200 |
| `ground.dds` | `49ab8a7` | 86.8 / 86.8 / 82.8 | 154 / 152 / 164 | 1,137 / 1,490 / 763 | 37 / 60.2 / 43.1 | 560 / 1,180 / 493 | 88.7 / 88.6 / 89 |
|  | `3279bc3` | 84.9 / 84.9 / 84.9 | 137 / 139 / 140 | 133 / 123 / 113 | 31.6 / 29.1 / 31.9 | 10 / 16.7 / 26.7 | 87.4 / 86.8 / 86.9 |
| `ground.exr` | `49ab8a7` | 1,464 / 1,463 / 1,472 | 526 / 473 / 510 | 4,873 / 5,333 / 5,847 | 156 / 101 / 125 | 1,227 / 563 / 847 | 1,479 / 1,479 / 1,479 |
|  | `3279bc3` | 1,371 / 1,371 / 1,371 | 272 / 276 / 273 | 597 / 593 / 640 | 60.2 / 65.5 / 60.8 | 16.7 / 23.3 / 10 | 1,377 / 1,377 / 1,378 |
| `ground.png` | `49ab8a7` | 918 / 992 / 928 | 357 / 329 / 324 | 3,880 / 1,620 / 1,930 | 89.1 / 97.4 / 85.5 | 503 / 247 / 413 | 1,004 / 1,005 / 1,005 |
|  | `3279bc3` | 744 / 744 / 744 | 249 / 241 / 256 | 660 / 573 / 630 | 54.1 / 52.9 / 64.2 | 16.7 / 16.7 / 20 | 748 / 749 / 749 |
| `ground.psd` | `49ab8a7` | 716 / 708 / 715 | 257 / 271 / 267 | 2,630 / 2,953 / 2,650 | 187 / 84.3 / 106 | 1,073 / 440 / 827 | 720 / 721 / 720 |
|  | `3279bc3` | 709 / 709 / 709 | 200 / 209 / 215 | 500 / 533 / 553 | 73.6 / 73.8 / 81.3 | 33.3 / 20 / 20 | 713 / 713 / 713 |
| `ground.tga` | `49ab8a7` | 220 / 218 / 220 | 179 / 178 / 195 | 860 / 1,200 / 930 | 118 / 54.6 / 66.3 | 417 / 343 / 230 | 223 / 223 / 223 |
|  | `3279bc3` | 220 / 220 / 220 | 163 / 159 / 164 | 297 / 290 / 323 | 44.2 / 48.2 / 51 | 3.33 / 23.3 / 16.7 | 223 / 223 / 223 |
| `ground.tif` | `49ab8a7` | 1,212 / 1,142 / 1,212 | 308 / 338 / 365 | 1,263 / 2,070 / 2,437 | 79.1 / 84.2 / 90.2 | 70 / 360 / 503 | 1,219 / 1,219 / 1,220 |
|  | `3279bc3` | 1,008 / 1,008 / 1,008 | 214 / 224 / 233 | 277 / 293 / 320 | 47.2 / 48 / 51.5 | 10 / 20 / 16.7 | 1,013 / 1,013 / 1,013 |
| `city.unity` | `49ab8a7` | 3.15 / 5.6 / 3.15 | 144 / 140 / 151 | 660 / 260 / 897 | 76.8 / 43.6 / 57.3 | 80 / 46.7 / 203 | 7.3 / 7.16 / 7.23 |
|  | `3279bc3` | 5.6 / 5.6 / 5.6 | 137 / 141 / 142 | 153 / 153 / 163 | 33.5 / 36 / 37.6 | 10 / 13.3 / 13.3 | 7.48 / 7.28 / 7.09 |

## 49ab8a7 against d43b30b

| measure | `49ab8a7` | `d43b30b` | ratio of medians |
|---|---|---|---|
| save ms, all files | 287 / 274 / 274 | 197 / 194 / 200 | 0.72 |
| save ms, compressed | 404 / 380 / 381 | 238 / 235 / 243 | 0.62 |
| save ms, uncompressed | 187 / 184 / 183 | 162 / 159 / 164 | 0.88 |
| sync ms, all files | 102 / 79.5 / 71.1 | 49.3 / 48.8 / 53.1 | 0.62 |
| sync ms, compressed | 114 / 102 / 91.4 | 54.2 / 52.2 / 58.2 | 0.53 |
| sync ms, uncompressed | 91.9 / 60.3 / 53.6 | 45.1 / 45.8 / 48.8 | 0.76 |
| stored kB for an edit | 514 / 507 / 509 | 468 / 468 / 468 | 0.92 |
| WAN kB for an edit | 520 / 520 / 520 | 471 / 471 / 471 | 0.91 |
| nodes' CPU ms for a save | 2,009 / 2,154 / 2,327 | 381 / 367 / 408 | 0.18 |
| nodes' CPU ms for a sync | 517 / 588 / 390 | 50.3 / 19 / 47.2 | 0.09 |
| bytes read by nodes for a save, per byte of the file | 3.35 / 3.41 / 3.45 | 2.12 / 1.95 / 2.19 | 0.62 |
| the same for a sync | 0.39 / 0.31 / 0.216 | 0.201 / 0.0375 / 0.272 | 0.65 |
| first saves of all files, s | 13.4 / 13.2 / 13.2 | 13.2 / 13.4 / 13.5 | 1.01 |
| clone s | 0.63 / 0.526 / 0.585 | 0.235 / 0.274 / 0.278 | 0.47 |
| clone: nodes' CPU s | 5.66 / 3.21 / 4.98 | 0.34 / 0.38 / 0.4 | 0.08 |
| change of 13 files: save ms | 1,739 / 1,571 / 1,466 | 553 / 520 / 557 | 0.35 |
| change of 13 files: save, nodes' CPU ms | 25,350 / 24,860 / 22,320 | 7,810 / 7,540 / 8,200 | 0.31 |
| change of 13 files: save, bytes read per byte | 7.07 / 5.16 / 5.09 | 1.95 / 1.95 / 1.95 | 0.38 |
| change of 13 files: stored kB | 7,706 / 7,706 / 7,706 | 7,079 / 7,079 / 7,079 | 0.92 |
| change of 13 files: WAN kB | 7,739 / 7,737 / 7,737 | 7,105 / 7,105 / 7,105 | 0.92 |
| change of 13 files: slowest of 4 syncs, ms | 1,782 / 1,024 / 813 | 1,018 / 606 / 715 | 0.70 |
| change of 13 files: syncs, nodes' CPU ms | 6,120 / 12,730 / 3,130 | 3,060 / 100 / 970 | 0.16 |
| change of 13 files: syncs, bytes read per byte | 0.409 / 2.86 / 0.0793 | 2.78 / 0.0599 / 1.63 | 4.00 |
| 1 small edit, median ms | 109 / 108 / 106 | 104 / 104 / 107 | 0.96 |
| 1 small edit, worst ms | 115 / 110 / 108 | 106 / 108 / 109 | 0.99 |
| 20 small edits, median ms | 131 / 132 / 127 | 124 / 123 / 131 | 0.94 |
| 20 small edits, worst ms | 133 / 136 / 134 | 128 / 127 / 135 | 0.96 |
| `studio`: save p99 ms | 92.7 / 93.7 / 92.2 | 91.6 / 91.6 / 93.2 | 0.99 |
| `studio`: read p99 ms | 2.61 / 3.65 / 2.67 | 2.17 / 2.37 / 2.7 | 0.89 |
| `studio`: p99 of latency / limit, worst class | 0.911 / 0.895 / 0.875 | 0.963 / 0.939 / 0.963 | 1.08 |
| `studio`: errors | 0 / 0 / 0 | 0 / 0 / 0 |  |
| `studio`: nodes' cores | 3.05 / 3.24 / 2.98 | 2.68 / 2.75 / 3.17 | 0.90 |
| `studio`: CPU ms per save | 6.77 / 6.24 / 6.54 | 6.82 / 6.46 / 7.31 | 1.04 |
| `studio`: CPU ms per read | 0.299 / 0.272 / 0.267 | 0.254 / 0.267 / 0.296 | 0.98 |
| `studio`: metadata B per version and site | 721 / 734 / 877 | 699 / 699 / 706 | 0.95 |
| `studio`: full copies / content | 23.9 / 23.9 / 24.3 | 23.9 / 23.9 / 23.9 | 1.00 |
| `studio`: WAN B per version and site | 1,913 / 2,054 / 2,057 | 1,998 / 2,025 / 1,858 | 0.97 |
| `studio`: peak memory of a node, MiB | 215 / 210 / 218 | 197 / 218 / 211 | 0.98 |

| file | commit | stored kB | save ms | save, nodes' CPU ms | sync ms | sync, nodes' CPU ms |
|---|---|---|---|---|---|---|
| `tiles.zip` | `49ab8a7` | 523 / 523 / 523 | 302 / 303 / 292 | 1,237 / 1,263 / 1,243 | 68.4 / 74.1 / 67.3 | 20 / 13.3 / 13.3 |
|  | `d43b30b` | 487 / 487 / 487 | 193 / 187 / 192 | 253 / 257 / 253 | 44.8 / 45.1 / 46.5 | 10 / 6.67 / 13.3 |
| `ambience.wav` | `49ab8a7` | 225 / 225 / 225 | 162 / 161 / 155 | 297 / 383 / 283 | 46.3 / 44.4 / 42.7 | 23.3 / 26.7 / 26.7 |
|  | `d43b30b` | 225 / 225 / 225 | 151 / 146 / 145 | 193 / 180 / 197 | 38.7 / 39.4 / 38.5 | 30 / 16.7 / 6.67 |
| `level.blend` | `49ab8a7` | 121 / 121 / 121 | 210 / 207 / 194 | 650 / 617 / 550 | 67.2 / 63.2 / 65.4 | 50 / 33.3 / 13.3 |
|  | `d43b30b` | 121 / 121 / 121 | 187 / 181 / 181 | 427 / 373 / 403 | 58.7 / 54.8 / 64.2 | 20 / 16.7 / 23.3 |
| `level.fbx` | `49ab8a7` | 847 / 833 / 836 | 481 / 472 / 461 | 3,400 / 5,747 / 5,530 | 116 / 150 / 93.4 | 850 / 2,500 / 383 |
|  | `d43b30b` | 807 / 807 / 807 | 281 / 273 / 281 | 930 / 623 / 1,130 | 68.1 / 56.8 / 71 | 447 / 20 / 420 |
| `level.glb` | `49ab8a7` | 54.7 / 66.7 / 70.4 | 159 / 167 / 164 | 1,017 / 1,813 / 1,480 | 51.6 / 59.3 / 41.7 | 420 / 623 / 117 |
|  | `d43b30b` | 70.4 / 70.4 / 70.4 | 143 / 142 / 143 | 183 / 337 / 163 | 34 / 36.8 / 37.4 | 10 / 56.7 / 16.7 |
| `level_compressed.blend` | `49ab8a7` | 215 / 207 / 209 | 411 / 364 / 384 | 3,840 / 2,527 / 2,533 | 108 / 104 / 108 | 943 / 1,100 / 1,157 |
|  | `d43b30b` | 231 / 231 / 231 | 201 / 206 / 212 | 320 / 303 / 320 | 45.1 / 47.1 / 50.2 | 3.33 / 10 / 13.3 |
| `ground.dds` | `49ab8a7` | 78.9 / 79.8 / 83 | 176 / 150 / 167 | 1,823 / 587 / 787 | 38.4 / 44.1 / 42.4 | 353 / 187 / 230 |
|  | `d43b30b` | 84.9 / 84.9 / 84.9 | 139 / 135 / 140 | 123 / 127 / 127 | 29.4 / 30.3 / 30.4 | 20 / 20 / 10 |
| `ground.exr` | `49ab8a7` | 1,472 / 1,465 / 1,465 | 530 / 467 / 481 | 5,380 / 4,517 / 4,417 | 176 / 119 / 122 | 900 / 790 / 577 |
|  | `d43b30b` | 1,371 / 1,371 / 1,371 | 270 / 266 / 280 | 597 / 597 / 620 | 61.2 / 60 / 66.7 | 20 / 10 / 23.3 |
| `ground.png` | `49ab8a7` | 996 / 993 / 942 | 331 / 335 / 328 | 2,063 / 2,837 / 2,820 | 108 / 86 / 87.6 | 960 / 477 / 633 |
|  | `d43b30b` | 744 / 744 / 744 | 252 / 245 / 262 | 617 / 663 / 680 | 59.7 / 56.2 / 60.7 | 33.3 / 20 / 16.7 |
| `ground.psd` | `49ab8a7` | 716 / 710 / 704 | 266 / 265 / 255 | 1,713 / 2,493 / 3,540 | 199 / 92 / 80.5 | 777 / 457 / 503 |
|  | `d43b30b` | 709 / 709 / 709 | 212 / 211 / 224 | 553 / 547 / 590 | 72.3 / 70.2 / 75.2 | 6.67 / 13.3 / 23.3 |
| `ground.tga` | `49ab8a7` | 220 / 220 / 220 | 189 / 195 / 199 | 1,020 / 1,970 / 2,540 | 133 / 74.6 / 50.9 | 380 / 757 / 377 |
|  | `d43b30b` | 220 / 220 / 220 | 163 / 161 / 169 | 290 / 297 / 307 | 48.7 / 53.4 / 53.7 | 26.7 / 20 / 16.7 |
| `ground.tif` | `49ab8a7` | 1,207 / 1,214 / 1,208 | 368 / 338 / 338 | 3,087 / 2,680 / 3,587 | 108 / 78.1 / 69.4 | 773 / 600 / 463 |
|  | `d43b30b` | 1,008 / 1,008 / 1,008 | 228 / 233 / 233 | 313 / 317 / 333 | 46.2 / 48.3 / 53.9 | 20 / 16.7 / 20 |
| `city.unity` | `49ab8a7` | 5.6 / -59.6 / 5.6 | 147 / 141 / 151 | 590 / 563 / 943 | 107 / 44.7 / 51.9 | 270 / 76.7 / 577 |
|  | `d43b30b` | 5.6 / 5.6 / 5.6 | 137 / 134 / 145 | 150 / 150 / 183 | 33.8 / 35.8 / 42.4 | 6.67 / 20 / 10 |

## Peers

`deltastore-bench assets ASSETS --phases singly --versions 3`, without an emulated WAN, once after each series. The figures are means over two
edits of each file. No peer writes to a second site. The first run reached its timeout of 190 s before Git LFS had finished, so the second ran only that peer.

| run | program | kB for an edit | save ms | sync ms |
|---|---|---|---|---|
| 1 | deltastore `d43b30b` | 520 stored, 523 sent | 111 | 52.8 |
| 1 | xdelta3 | 3,333 stored | 1,389 | |
| 1 | rsync | 5,709 sent | 196 | |
| 2 | deltastore `3279bc3` | 525 stored, 528 sent | 107 | 53.4 |
| 2 | Git LFS | 36,334 stored | 668 | 639 |

The gain over xdelta3 comes mostly from compressed files. It stores less than deltastore for three uncompressed ones:

| file, in run 1 | deltastore kB | xdelta3 kB |
|---|---|---|
| `tiles.zip` | 514 | 1,192 |
| `ambience.wav` | 224 | 275 |
| `level.blend` | 116 | 113 |
| `level.fbx` | 828 | 12,417 |
| `level.glb` | 59.5 | 200 |
| `level_compressed.blend` | 272 | 2,319 |
| `ground.dds` | 98.0 | 94.0 |
| `ground.exr` | 1,571 | 8,089 |
| `ground.png` | 863 | 14,167 |
| `ground.psd` | 805 | 852 |
| `ground.tga` | 255 | 371 |
| `ground.tif` | 1,153 | 3,234 |
| `city.unity` | 5.63 | 5.05 |
