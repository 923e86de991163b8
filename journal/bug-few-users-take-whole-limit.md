# A few users together took a node's whole limit

- **Found by** a model, from reading.
- **Symptom.** Eight users at their share left no request or connection for a ninth.
- **Cause.** Each could take two thirds of what was free, so the rest shrank geometrically.
- **Fix.** The last 32nd of a limit is only for accounts that hold at most a 2,048th of it. Using that up takes over thirty users.
- **Cost.** One more comparison for each admission.
- **Test.** `thirty_users_at_their_share_leave_some_for_another`.

Open for large transfers: one valid request can need half of the memory, so two users can hold all that large requests may use. A share that prevented this would refuse documented requests at an idle node, and [cancelling](fair-admission.md) is not safe for every handler. Small requests are still served. The expected failure is `largest_requests_of_two_users_leave_memory_for_a_large_download`.
