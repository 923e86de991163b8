# A hard-linked copy shared the state of its workspace

- **Found by** a model tester of 0.3.0.
- **Symptom.** After `cp -al` and a `sync` in the original, a `save` in the copy deleted the new file.
- **Cause.** The state file was appended to in place.
- **Fix.** A state file with several links is replaced instead.
- **Cost.** One `fstat` for each update.
- **Test.** `an_update_does_not_reach_a_hard_link_of_the_file`.
