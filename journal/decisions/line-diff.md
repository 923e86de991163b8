# The line diff

**Problem.** diffy's Myers diff finds the shortest script, which aligns the repeated lines of different records, and it has no cost limit. See [the bug](../bugs/workspace/merge-edits-another-record.md).

| option | result |
|---|---|
| The histogram diff of `gix-imara-diff` alone | It matches git, but its source has no cost limit: each step rescans the rest, so a change of every other line is quadratic. |
| `gix-merge` for three ways | It calls that diff itself, so the cost cannot be bounded, and it needs 17 other crates of gitoxide. The three-way step on two lists of hunks has 35 lines. |
| Myers with git's heuristics | Bounded, but it misaligns records as before. |
| **Histogram, on ranges of up to 2,048 lines between unique lines** | Chosen. |

A longer text is split at the longest ordered sequence of lines that are unique in both versions, at most four levels deep. A long range without such a line gets the library's Myers diff, as in git.
Above 512 changed lines that diff takes any alignment, so a merge treats the range as one hunk, and `blame` and `diff` keep the alignment.

The wrong guess was that the library's histogram diff is bounded because it falls back to Myers. It does that only for frequent lines.
