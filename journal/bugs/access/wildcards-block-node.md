# Long wildcards blocked a node

- **Found by** a model tester.
- **Symptom.** During 60 listings with `name=*aaa…b`, another user's save took over 15 s.
- **Cause.** Matching takes quadratic time, and ran on the asynchronous threads.
- **Fix.** After its first 2 million steps, a page is matched in jobs on blocking threads, two at a time for the node.
- **Cost.** A listing whose matching takes over 8 s gets 503 `overloaded`.
- **Test.** `slow_match_waits_for_a_permit_and_a_fast_one_does_not`.
