# A flush of the catalog's index could take all the space that a handoff had freed

- **Found by** a model, with more seeds of `added_node_relieves_a_node_that_is_too_full_to_catch_up`. With 6 of the seeds 0 to 35, the full node stayed full or pending after `node add`.
- **Cause.** The handoff frees 720 KB. The change that the node has missed has ten paths of 54 directories, whose spellings take 567 KB of index. A merge of runs waited for twice its size in free space, but a flush took whatever there was.
- **Fix.** A flush waits as a merge does, for twice the size of its memtables. All 36 seeds pass.
- **Cost.** On a disk with less than that free, by default 64 MiB, memtables stay in memory and the next start replays them. They did so already when the flush failed. Their growth ends with the appends, at the reserve.
- **Test.** `flush_waits_while_it_would_take_most_of_the_free_space`.
