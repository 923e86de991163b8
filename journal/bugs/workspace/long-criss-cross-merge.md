# Repeated criss-cross merges gave a whole-file conflict

- **Found by** a model tester of 0.3.0.
- **Symptom.** After 33 rounds of concurrent merges, `resolve` wrote conflict markers although no edits overlapped.
- **Cause.** The recursive merge base read at most 64 versions, and computed shared bases repeatedly.
- **Fix.** Each merge of ancestors is computed once, without recursion. The limit is their total size, 4 GiB.
- **Cost.** `resolve` reads two versions for each round of such a history, and holds their merges in memory.
- **Test.** `resolve_merges_a_long_sequence_of_concurrent_merges`.
