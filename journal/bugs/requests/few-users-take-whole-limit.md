# A few users together took a node's whole limit

- **Found by** a model, from reading.
- **Symptom.** Eight users at their share left no request or connection for a ninth.
- **Cause.** Each could take two thirds of what was free, so the rest shrank geometrically.
- **Fix.** The last 32nd of a limit is only for accounts that hold at most a 2,048th of it. Using that up takes over thirty users.
- **Cost.** One more comparison for each admission.
- **Test.** `thirty_users_at_their_share_leave_some_for_another`.

One valid request can need half of the memory, so two users could also hold all that large requests may use, and every large download or upload got `overloaded`. A sixteenth of the memory is now spare: it takes the refused requests of users who hold at most a 64th, by default 32 MiB. Small requests keep three sixteenths. The test is `largest_requests_of_two_users_leave_memory_for_a_large_download`.

A longer request, such as a change of 100,000 files, could still starve: a share that left room for each would refuse documented requests at an idle node, and [cancelling](../../decisions/fair-admission.md) is not safe for every handler. A refused one now claims its memory for 10 s, and later large requests leave that free, so its retry succeeds once the running requests have ended. Its first attempt still gets `overloaded`, and a claim without a retry delays other large requests for those 10 s. The test is `largest_requests_of_two_users_leave_memory_for_the_retry_of_a_large_change`.
