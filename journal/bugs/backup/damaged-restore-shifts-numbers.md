# After a damaged restore, a number named another tree

- **Found by** a model tester.
- **Symptom.** After `backup restore --allow-damage` had lost change 2, `clone --change 3` gave the files of changes 1, 3 and 4, with status 0.
- **Cause.** The log ended before the first entry that it could not apply, and the leader numbered the remaining changes from there.
- **Fix.** The manifest has each depot's last number, and a damaged restore appends `Reserve` with it. The numbers that the depot lacks are never given again, and they and their times give 404. For a backup of 0.3.1 the bound is the catalog's size divided by 32 bytes.
- **A gap of that fix.** The reproduction still failed in one of nine runs, when the backup followed the saves so closely that they had no numbers yet. The manifest now counts every change of the run that has none.
- **Rejected.** Keeping the numbers of the later, intact changes. An entry names only a change's id, so the depot of a lost change is unknown, and so are the changes of a lost entry. Every later tree of that depot would fail anyway, and the present needs a number whose tree can be read.
- **Cost.** Another depot of the same partition loses its later numbers too, and so does a depot that lost only a log entry; before, those were often given again unchanged. Times from that of the last intact number on fail. The numbers of changes after the backup are given again, as after any restore.
- **Test.** `test_damaged_restore_gives_no_number_or_time_to_another_tree`, `test_damaged_restore_reserves_the_numbers_that_its_changes_got_later`.
