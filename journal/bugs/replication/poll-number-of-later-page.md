# A poll reported a number that its feed lacked

A model found it, by reading the code, and showed it on real processes.

**Symptom.** A poll continued a feed after `has_more`, and a save came between the two polls. The reply had `has_more: false` and the save's number, but not the save.

**Cause.** The later pages of a round describe the state of its first page, but the poll read the present number.

**Fix.** Such a poll reports no position. That of the round's first poll applies. Keeping the number in the cursor was rejected: a round that `/v1/feed` began has confirmed none on a quorum.

**Cost.** None. The clients continue feeds without asking for a position.

**Test.** `tests/system/api/test_polls.py`.
