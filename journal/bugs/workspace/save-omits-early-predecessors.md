# A save was numbered before an early synced change

- **Found by** a model, from reading the code.
- **Symptom.** After a workspace had synced over 64 changes without a number, the tree of its next save could lack the earliest.
- **Cause.** A save names at most 64 predecessors, so the state kept only the latest 64, even if those got their numbers before the save.
- **First fix.** The state kept all, and `save` waited up to 5 seconds until at most 64 lacked a number. After that it only warned, so an outage still gave the wrong order.
- **Fix.** A change can name 1,024 predecessors. Those beyond 64 go in the body of `POST /v1/changes`, because proxies limit headers to about 8 KB. With more, `save` waits as before, and then stores nothing unless it is forced.
- **Rejected.** Refusing above 64 would stop ordinary saves during an outage. Omitting the changes that a named one follows does nothing for independent ones. "After every earlier change" depends on clocks, and on what the leader has received. No limit at all leaves the leader's search for absent predecessors unbounded.
- **Cost.** Up to 16 KiB in a record, like its message. With over 64 predecessors, a save of one file takes two requests. A workspace that has synced over 1,024 changes without a number cannot save unforced until they get one. One request can make the leader search for 16 times as many absent ids.
- **Tests.** `a_save_is_numbered_after_more_than_64_unnumbered_changes`, its variant `_without_the_log`, and `a_save_omits_no_unnumbered_change_unless_it_is_forced`. The variant now restarts the stopped site as the first does, since a correctly ordered save gets no number before that.
- **Beyond the limit**, on three sites with one stopped, and with 1,100 and then 17,000 saves that waited for it: `sync`, `status`, `edit` and `shelve` worked, and so did the saves of a workspace that had not synced them.
  The other `save` exited with 1 after 5 s. All changes had numbers 2 s after the site returned, and that save then worked. No further fix was tried: each needs a record without a bound, or changes without files.
