# The line diff

**Problem.** diffy's Myers diff finds the shortest script, which aligns the repeated lines of different records, and it has no cost limit. See [the bug](../bugs/workspace/merge-edits-another-record.md).

| option | result |
|---|---|
| The histogram diff of `gix-imara-diff` alone | It matches git, but its source has no cost limit: each step rescans the rest, so a change of every other line is quadratic. |
| `gix-merge` for three ways | It calls that diff itself, so the cost cannot be bounded, and it needs 17 other crates of gitoxide. The three-way step on two lists of hunks has 35 lines. |
| Myers with git's heuristics | Bounded, but it misaligns records as before. |
| **Histogram, on ranges of up to 2,048 lines between unique lines** | Chosen. |

A longer text is split at the longest ordered sequence of lines that are unique in both versions, at most four levels deep. A long range without such a line gets the library's Myers diff, as in git.

**Two alignments.** A tester broke the first version, which merged on that diff alone, with a tile map: one side moves the only spawn tile, the diff takes it as an anchor, and the other side's tile lands four rows away (6 of 30 random cases; 1 with Myers).
Lines cannot tell that from a record that has moved. So a merge also applies the Myers diffs. If that result is clean and different, only the lines that both diffs match count as unchanged, which gives a conflict.

| 10,000 scenes of similar records | conflicts | wrong |
|---|---|---|
| `git merge` | 968 | 7 |
| histogram alone | 968 | 7 |
| always only the common matches | 1,088 | 6 |
| common matches if the clean results differ | 1,019 | 6 |
| also joining the hunks between which a unique line has moved | 1,019 | 6 |
| **also changing the whole range in which it has moved** | 1,038 | 0 |

**Moved ids.** In the six, one side had deleted a record and inserted another nearby. Both diffs then match the fields in place, and move only the id, so the other side's edit went to the neighbour.
The doubtful lines follow the id, so joining its two hunks changed nothing. Now a range between two unchanged unique lines counts as changed if a unique line moves within it.
Of 100,000 scenes none is wrong, where 89 were, and conflicts rose from 10,098 to 10,398. Undoing 4,000 edits of this project's sources on their next versions gives 1,279 conflicts, where it gave 1,278.

| CPU s to merge a mesh of 56 MB, once, on a busy machine | `merge_texts` | `git merge-file`, histogram |
|---|---|---|
| one line | 2.3 | 3.7 |
| all line ends | 2.5 | 5.6 |
| other vertices | 2.3 | 3.8 |
| also shuffled faces | 14.8 | 4.6 |

The last row is the Myers diff's worst case. So that diff now skips what the first one has found reordered: over 1,024 moved unique lines, or a range that took over 1,024 hunks.

| CPU s for a mesh of 62 MB, once, on a busy machine | `merge_texts` | `git merge-file`, histogram | `diff_lines` | `git diff` |
|---|---|---|---|---|
| one line | 4.7 | 4.9 | 1.7 | 2.8 |
| all line ends | 4.6 | 6.5 | 1.2 | 3.0 |
| other vertices | 3.2 | 4.2 | 1.3 | 2.5 |
| also shuffled faces | 3.4 | 5.9 | 1.6 | 12.3 |
| also 320,000 shuffled normals of 5,832 values | 9.1, and 16.7 without the second rule | 4.5 | 8.4 | 15.9 |

The 9.1 s, which are twice git's time, are of a build with `opt-level = 1`. Nearly all of it is the first diff's Myers fallback.
The whole commands `diff` and `blame` took 1.8 and 1.7 s after a change of all line ends, against git's 2.3 and 3.6 s, and 2.1 and 2.0 s with shuffled faces, against 11.2 and 12.5 s. That omits the nodes' time.

The wrong guess was that the library's histogram diff is bounded because it falls back to Myers. It does that only for frequent lines.
