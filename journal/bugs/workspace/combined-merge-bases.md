# A base that combined several trees hid changes

- **Found by** a model tester, on real clusters. Each merge exited with 0.

| symptom | cause | fix |
|---|---|---|
| After crossed or concurrent merges, the source's return to an old binary file, or its deletion of a new one, was never merged. | A conflict between bases kept their own base, which can equal a side. | A conflict of binary files, of paths or with a deletion gets a content or a path that no side has. |
| A merge deleted a file that had moved into a merged subdirectory, although both sides had it. | The outer base and the subdirectory's had one path each, and each side seemed to have deleted one. | The two are joined by identity, on the outer base. |
| A case rename of a merged subdirectory was omitted or reverted. | Its base had the folded name, or the source's. | It has the outer base's spelling. |

- **Cost.** With a merged subdirectory and deletions on both sides, a merge looks up the identity of each deleted file.
- **Open.** A file that moved *out* of a merged subdirectory is in neither base, so it can conflict falsely. The outer base's version may be too old, and could hide an undo.
- **Tests.** `tests/system/branches/test_combined_bases.py`.
