# Five million files and fifty branches

`deltastore-bench large-tree --files 5000000 --steps listings,names,branches,rename --sites 2 --nodes-per-site 1 --wan-rtt-ms 80`, on tmpfs. It is one run at a load average of 100 to 180, with release nodes and a debug client.
The nodes had the batches of small files and the levels of shared numbers, but neither spare copies nor parity. Every listing and difference was checked.

| | result | goal |
|---|--:|--:|
| first save: s; CPU µs for a file at each site; WAN / stored bytes, with one catalog replica | 1,388; 137; 0.77 | 60; 0.7 **miss** |
| first listing: s; nodes' CPU µs a file | 51; 12 | |
| listing after five saves: s; µs; bytes a file | 3.5; 0.32; 65 | 80 bytes |
| six directories, cold: median, worst ms | 37, 94 | 120 |
| difference of 1 file; of 250,000 | 1.2 ms; 9.5 s | |
| `tag create --change`; at depth 10 | 0.32 to 0.36 s; 0.33 s | 0.4 s |
| 50 branches: median, worst | 0.26, 0.37 s | 0.4 s |
| head of a file, median ms: the source; depth 10 | 0.27; 0.38 | |
| first listing at depth 10: s; µs a file | 76; 22 | |
| difference between the source and depth 10, 200 files | 56 ms | |
| peak memory of a node, which holds everything | 3.0 GiB | |
| a killed node is ready after | 0.36 s | |
| beside a rename of 100,000 files, worst s: lock and release; save; heads | 1.26; 0.91; 0.70 | 1 **miss** |

- **A first listing is one chain of pages**, since each cursor comes from the page before. So it takes as long as its CPU time, on one core. Pages that start at paths chosen in advance could be built in parallel.
- **The slow lock was not traced.** A read of heads also waited for 0.7 s, which suggests a blocked thread or a starved process rather than the depot log. With 20,000 files and three sites of three nodes the worst was 0.55 s.
- **On an idle machine the lock meets its goal.** With a million files and a release build, in one run, the worst lock and release took 0.80 s, the worst save 0.72 s, and the worst read of heads 0.38 s. A second run gave 0.94 s. No code had changed for it.
  The first save took 79 µs, against a goal of 60. Its profile is flat: `memmove` has 7%, `memcmp` 4%, and no other function 3%.
- 7% of the first save's CPU time went to the content store's one writer lock.

## Lore

Its build did not finish on the busy machine, so there is no ratio from one run. A workspace of 100,000 files of 1 to 50 kB, three sites of three nodes without delay, in this order:

| | load average | save s | nodes' CPU s | `ls` s | clone s | `branch create` s |
|---|--:|--:|--:|--:|--:|--:|
| now | 126 | 40 | 79 | 1.7 | 9.5 | 0.067 |
| 0.3.1 | 73 | 242 | 1,337 | 7.1 | 18 | 43 |
| now | 59 | 15 | 76 | 1.2 | 3.3 | 0.018 |

0.3.1 took 11 times the CPU time that it had on a quieter machine, so its ratio to Lore cannot be carried over. On that day, with other files of these sizes, Lore saved in 6.7 s with 11.7 CPU s, and branched in 53 ms.
At 25 CPU s for each site, a save in half of Lore's time is not in reach; [the design of the batches](../decisions/small-file-batches.md#what-stands-in-the-way) says why.
