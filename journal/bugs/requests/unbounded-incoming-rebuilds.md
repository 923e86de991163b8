# Any number of arriving snapshots were rebuilt at once

- **Found by** a model's review of admission.
- **Symptom.** Each of up to 1,024 pushes of new large files kept a chain with its own cache, outside the job queues.
- **Cause.** Only deltas needed a reserved buffer to be rebuilt while they arrive.
- **Fix.** A node rebuilds at most eight arriving contents. The others are rebuilt by their insert, which waits in a queue. Queueing the steps was rejected, because the caches live between them.
- **Cost.** Beyond eight, a save hashes its content after the last byte.
- **Test.** `at_most_eight_contents_are_rebuilt_while_they_arrive`.
