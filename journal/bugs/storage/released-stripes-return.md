# Released stripes returned after a crash

- **Found by** 5 of 11,000 random seeds, such as 42008392 at the commit "Spare small saves their handshakes, a signature and a whole upload": parity covered more than a node stored.
- **Symptom.** On a copy of the durable files, pieces had two stripes. Both were correct, and no purged byte was involved: an erasure syncs the removals before it ends.
- **Cause.** A full disk takes back parity's oldest segment. Its stripes left the index only in memory, and the removal of the file was not synced. So a crash restored them, beside the stripes that had replaced them.
- **Wrong guess.** That parity had covered a content that its source never synced. The checker flushes every store first.
- **Fix.** Forgetting such stripes starts a checkpoint of the index.
- **Test.** `released_stripes_do_not_return_after_a_crash`. It passed without the fix at first, because the fixture's small memtable caused a checkpoint too.
