# `save` confirmed a change that only one site had

- **Found by** a model tester of 0.3.0.
- **Symptom.** After status 4, a repetition after `sync` or with another message exited with 0 while one site was up. The loss of that site lost the version.
- **Cause.** A visible change was taken for a durable one.
- **Fix.** The save stays pending until its change has a number, or until the same request is acknowledged.
- **Cost.** Such a repetition gives status 4 while no majority of the sites is reachable. Other commands wait up to 5 seconds for the number.
- **Test.** `a_visible_change_without_a_confirmation_is_not_reported_as_saved`.
