# A buffer from before an unsaved merge was saved as that merge

- **Found by** a model tester, with random commands on a real cluster.
- **Symptom.** `save` recorded the merge without the source's edit, which no later merge offered again. Picks, undos and shelves lost their results alike.

| trigger | cause | fix |
|---|---|---|
| `sync` has shown a colleague's head | Shown heads were taken as the sign of a merge of heads, which is exempt. | The file's record of that merge decides. A `revert` that needs no write now ends the unsaved result, which the shown heads had hidden. |
| `cache/` was deleted or evicted | It had the only copy of the merged text. | The text stays in `.deltastore/unsaved/` until its file is saved or replaced. A failure to keep it fails the command. |
| The file was moved | The source of the rename counted as a current version, although the merge had replaced it. | A source that is the old path's parent is treated as that parent. |

- **Tests.** The two tests that start with `a_buffer_from_before_a_merge_is_refused`. `a_stale_edit_over_an_undo_is_refused_with_conflict_markers_or_without_the_cache` now removes `unsaved/`, so that it still lacks the text.
- **Later.** A move to a path that a sync had vacated took that path's record. An unsaved result now keeps its own: the scenario `branches/move_to_former_path_disables_stale_check`.
