# A flush of the catalog's index can take all the space that a handoff has freed

A model found it, with more seeds of `added_node_relieves_a_node_that_is_too_full_to_catch_up`. It is not fixed.

**Symptom.** With 6 of the seeds 0 to 35, the full node stays full or pending after `node add`. The test's own six seeds pass, but a change of timing can fail them.

**Cause.** The handoff frees 720 KB. The change that the node has missed has ten paths of 54 directories, whose spellings take 567 KB of index. A merge of runs waits for twice its
size in free space, but a flush may use the reserve. Where the logs' padding takes its space first, the flush keeps failing, and the test passes.

**Considered, by reading.** A flush that waits as a merge does. Its memtables would then grow for as long as appends fit.
