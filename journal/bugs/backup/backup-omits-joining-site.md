# A backup ignored a site that had just joined

- **Found by** a model, from reading the code.
- **Symptom.** With one active and one joining site down, `backup create` reported a complete backup. If the node has missed the epoch that activates the joining site, those two can hold acknowledged saves.
- **Cause.** The export asked only the active and leaving sites of its node's layout, and counted a site with a later layout as unreachable.
- **Fix.** A joining site counts as unreachable unless a quorum of it answers in the same epoch. A page is read again if the epoch has changed meanwhile.
- **Cost.** One round trip for each partition while a site joins. The backup is also reported as incomplete if that site is down and in fact has not joined.
- **Test.** `test_backup_counts_a_joining_site_that_does_not_answer`
