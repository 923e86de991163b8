# A continued import keeps the unconverted files of 0.1.0

Open.

- **Found by** a model tester: 18 of 70 random histories that 0.1.0 began differed from git after 0.3.0 had continued them.
- **Symptom.** After the [fix for pulls](bug-import-after-pull.md), 3 of 70 other such histories differ, all in the line endings of files with `eol=crlf`. None of 70 that 0.3.0 began differs.
- **Cause.** 0.1.0 stored git's blobs without their conversion, and a file that no later commit changes keeps that version. The upgrade steps of 0.2.0 prescribe a new prefix for this.
- **Rejected fix.** Each run could check out the older files and replace those that differ. But no version names its release, and bytes that 0.2.0 or 0.3.0 imported under another machine's `core.autocrlf` or filters differ just as well. The run would rewrite those correct files.
- **Test.** `test_continued_import_has_the_line_endings_of_a_checkout`, an expected failure with 0.1.0.
