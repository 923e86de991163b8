# False conflict markers after a replacement

- **Found by** a model tester, before the fault was released.
- **Symptom.** `draft` was moved over `hero`, whose bytes it once had. Merging a concurrent edit of `draft` then marked the whole file as an overlap.
- **Cause.** The move and the `resolve --into` both descend from the old `hero` and from `draft`. Those two merge bases have no common ancestor, so their own merge overlapped everywhere.
- **Fix.** The parent of a move is no merge base beside one that descends from an equal version of the moved file. Making it no ancestor at all would leave a concurrent edit of the old `hero` without a base.
- **Cost.** No additional request.
- **Tests.** `an_edit_merges_after_its_file_was_moved_over_an_earlier_content`, and the scenario `merge_after_replacement_overlaps_whole_file`.
