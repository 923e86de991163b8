# `switch` discarded an unsaved pick that equalled the other branch's file

- **Found by** a model tester, on a real cluster.
- **Symptom.** After `cherry-pick`, a switch to the source and back, the pick was gone, with status 0.
- **Cause.** The exception for the files that an interrupted switch has written applied to every switch.
- **Fix.** Otherwise only an ignored file may equal the new branch's.
- **Test.** The scenario `branches/switch_discards_unsaved_pick`.
