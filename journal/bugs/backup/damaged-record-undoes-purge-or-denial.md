# One damaged record of a backup undid a purge, every later denial, or a tag's ownership

- **Found by** models, with one flipped bit and `--allow-damage`. A denied user read the file, a purged content was served, and a tag named the tree of a request that had got 409.
- **Cause.** The catalog's log had the only copy of each system record, and an access edit descends from all earlier ones. After a cut of the system log, a tag's requests were numbered again in another order.
- **Fix.** Each run also writes `system-records.v1`, with those records and the refused requests for tags. A damaged restore takes the lost ones from it.
  If it is damaged too, or the run was one of 0.4.0, and a system record is lost, the restore refuses `--keep-tokens`, denies everyone everything, and maps the branches again. It omits a tag with several requests whose owner the log does not show.
- **Wrong first fix.** It also omitted a tag with one request, since the lost record could have been a rival. A tester showed that this drops every later tag of a backup of 0.4.0. So if the owner's own record is lost in both copies, a refused request still gets the name.
- **Cost.** Each run reads and writes all system records once.
- **Rejected.** A second copy of the whole catalog would hide the same faults until two bits flip, and doubles its writes.
- **Tests.** `tests/system/backup/test_system_records.py`, and the scenario `operator/damaged_restore_gives_tag_to_refused_request`.
