# Merging imported lines

**Problem.** An import recorded no ancestry, and [a base that was inferred from the stored versions](../bugs/git-import/imported-branch-cannot-be-merged.md) reverted saved work.

| where git's parents are stored | verdict |
|---|---|
| An attribute of the versions | A clean merge commit has no version. It would also change the ids of changes, so runs of two releases would store a commit twice, and older imports could never get it. |
| Only the bases, as tags | They depend on the pair of lines and on every later merge, here or in git. |
| **A sequence of claims, with each commit's parents and changes** | Built. No save changes, overlapping runs agree, and repeating an older import adds the record. It names changes by id, because a restore can renumber them. |

A branch records its commits from the branch point on, also those of older topics that it has merged but does not import, and names its main line for the rest. An import without branches records nothing.

Each commit is a node of the graph of branches, and a parent of the first tree of each line that has it. So saves, branches and merges after the import, third lines and several bases need no rule of their own.
The tree of a commit is that of a line at the commit's number, with each file that another change has touched taken from the last change of an ancestor. The import joins all heads at a merge, so that version is the only head in the commit.

The client loads commits only if the graph has two directories that no branch has created, so other merges cost what they did. It refuses if

- a line has an imported change that its record lacks, after the last recorded one;
- no line has imported the base;
- a tag has only a part of the commits up to its number;
- the token may not read a line or its main line.

**Cost.** An import with branches stores about one claim for each 120 commits, and at least one in each run with a new commit. A merge of imported lines reads those, lists the changes of each line, and sends one request for each change that the record lacks. It compares whole trees, as for a branch of copies.

**Inexact.** A commit without a version counts from the last change of its ancestors. If that is a `git merge -s ours` of a topic from before the branch point, a branch that had merged this line just before also counts as having rejected the topic.

**Evidence.** `tests/system/branches/test_imported_lines.py` mirrors every tree in git, and compares each merge with `git merge-tree`. In 60 histories, 737 merges were clean and had git's tree, 47 of them on several bases. 344 had conflicts, each where git has one or several bases. None was refused.
