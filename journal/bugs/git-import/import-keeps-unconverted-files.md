# A continued import kept the unconverted files of 0.1.0

- **Found by** a model tester: 18 of 70 random histories that 0.1.0 began differed from git after 0.3.0 had continued them.
- **Symptom.** After the [fix for pulls](import-after-pull.md), 3 of 70 other such histories differed, all in the line endings of files with `eol=crlf`.
- **Cause.** 0.1.0 stored git's blobs without their conversion, and a file that no later commit changed kept that version.
- **Fix.** A run checks out the versions of earlier releases that have `eol=crlf`, `ident` or `working-tree-encoding`, and no filter. Without `eol=crlf` it ignores line endings, which a tester showed to follow `core.autocrlf`. One that differs is stale, so it is reported and the next commit replaces it. The check ends at the first version whose size is not that of its blob, since 0.1.0 stored none.
- **Rejected.** Comparing all files would rewrite those that 0.2.0 or 0.3.0 imported correctly under another machine's `core.autocrlf` or filters. For those two conversions, the upgrade steps of 0.2.0 prescribe a new prefix.
- **Cost.** In an import that 0.1.0 began, each run checks out that release's versions of such files, and plans twice.
- **Test.** `test_continued_import_has_the_line_endings_of_a_checkout`, with 0.1.0.
