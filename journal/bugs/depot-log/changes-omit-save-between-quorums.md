# A list of changes omitted an acknowledged save without saying so

- **Found by** reading the code, and reproduced in the simulation by a model fixer.
- **Symptom.** While only one replica of a site had numbered a save, `changes` could end before it, and did not report that it was behind.
- **Cause.** One quorum said that no change awaited a number, and another gave the last number.
- **Fix.** Each replica gives both in one reply.
- **Cost.** None; it saves a round trip.
- **Test.** `list_of_changes_includes_an_acknowledged_save_or_says_that_it_may_not`
