# A merge put an edit into another record, and took quadratic time

- **Found by** a model, with random merges of scenes: 10 of 2,500 were wrong with status 0, and none with `git merge`. After a change of all line ends, 3.8 MB took 59 s.
- **Cause.** The Myers diff aligns the repeated lines of similar records, and had no cost limit.
- **Fix.** [One bounded histogram diff](../../decisions/line-diff.md) under merges, `blame` and `diff`. Where it and the Myers diff give different clean merges, the result is a conflict.
- **Later.** 6 of 10,000 were still wrong, as with git, where an id seemed to move between similar records. Those are conflicts now.
- **Also.** With three heads, the last edit could be merged into a section of the first conflict, and be discarded with it. The lines of a conflict now match nothing.
- **Tests.** `crates/workspace/tests/merge_trees/scenes.rs`, `plan::text::tests::an_edit_stays_in_its_record`, and those of `plan/line_diff.rs`.
