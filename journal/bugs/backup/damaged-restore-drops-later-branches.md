# A damaged restore dropped every later branch of the depot, with the saves in it

- **Found by** a model tester, with one flipped bit in the record of an unrelated file.
- **Cause.** The log ends at the first entry that cannot be applied. A branch exists only as an entry, and the saves that edit its inherited files have parents whose ids derive from the branch's id, which hashes its source's number and digest. So they could not be applied to a branch that was created again.
- **Fix.** A damaged restore reads the catalog's log without its index, into a temporary catalog. After the reservation of the lost numbers it numbers the intact changes in their original order, and appends `RestoreBranch`, which has the new number of the source and the original id. `backup get` finds such saves too, and a purge from the machine's own records applies to them.
- **The source's number.** It is found by counting the later entries. A lost change has no known depot, and a lost entry no known length, so the manifest's last number says how many numbers those took. With several lost records that gives only bounds, and a branch whose source they leave open is [dropped and named](twice-damaged-restore-gives-branch-older-source.md).
- **Rejected.** Keeping the original numbers would let them name trees without the lost change. Writing the new entries into the backup would keep `backup create --repair` from continuing it.
- **Cost.** A new operation in the unreleased log format. A damaged restore reads the catalog up to four times more, and needs its size in `TMPDIR`. Once it has sent a restored branch, an intact copy can no longer continue it.
- **Remaining.** A branch whose own entry is damaged is lost, with the saves that descend from it.
- **Tests.** `test_branches_after_a_damaged_record_keep_their_sources_and_saves`, and the scenario `operator/damaged_restore_drops_later_branches`.
