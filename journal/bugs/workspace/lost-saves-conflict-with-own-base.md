# After five lost saves, a file conflicted with its own base

- **Found by** a model tester.
- **Symptom.** Saving the lost work again gave two heads, although nobody else had saved the file.
- **Cause.** The state kept four earlier versions of a file. All were lost, so the file got no parent.
- **Fix.** It keeps 64, skipped parents included, and the manual states that limit. Past it, the result is still a conflict and no loss.
- **Rejected.** No limit: each save rewrites the list, and the state of generated files would grow forever. Thinning the list: only the exact head is a safe parent.
- **Cost.** About 65 bytes for each further version that a file has had, by calculation, and one lookup for each lost one after a restore.
- **Test.** `test_many_lost_saves_succeed_their_own_base`
