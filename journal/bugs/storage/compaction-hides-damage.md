# A compaction removed a damaged record without a repair

- **Found by** a model tester, by reading the code, and then with a flipped bit and a purge of another file.
- **Symptom.** The node lacked the content until its next scrub or restart, and its status showed nothing.
- **Cause.** The compaction skipped the damaged range and removed the segment. The index still named the content.
- **Fix.** Before it removes a segment with damage, it searches the index for entries that still point there. It reads each again, and moves or marks it.
- **Cost.** One pass over the index, in bounded steps, for each damaged segment.
- **Test.** `compaction_marks_the_content_of_a_damaged_record`.
