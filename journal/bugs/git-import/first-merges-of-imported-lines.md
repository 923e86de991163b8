# Faults of the first merges of imported lines

A model tester found these on a real cluster, before any release had such merges. Each has a scenario in `branches/`.

| symptom | cause | fix |
|---|---|---|
| An edit moved into another file, with status 0. A renamed binary file had a false conflict. | Each line chooses its own renames and ids, so one id can name a file in one line and its copy in another. | If the trees of a merge descend from different lines, equal paths pair first, then equal contents, then the renames within each side, and ids last. |
| A file that a submodule had deleted returned. | The outer commit, which lacks the submodule's files, was their base too. | A directory that two lines have imported by itself gets its own graph, as one with its own merges does. |
| Once main had merged a line, its ordinary branches needed the right to read that line. | Any graph with two origins loaded their commits. | They are not loaded if a branch has all of its origins through the only base. |
| After a damaged restore has lost an imported commit, `merge` asks for an import that does not help. | The line lacks that commit's versions, so its later trees are not git's. | **Open.** Import to new prefixes. |

- **Cost.** Between imported lines, a path that one side has given to another file counts as an edit, as in git.
