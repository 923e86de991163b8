# A site confirmed a purge that it had not stored

- **Found by** a model tester.
- **Symptom.** A purge of two versions exited with 0 although a site with full disks lacked its record. After a restart, that site served one of them.
- **Cause.** A node confirmed once the last announced path had any head, which an earlier purge of that content had stored.
- **Fix.** The announcement of several contents names the version of its last path, whose change has all the others. A restore still names none, because it stores every record at every site before it announces them.
- **Cost.** None.
- **Test.** The scenario `overlapping_purge_is_confirmed_without_record`.
