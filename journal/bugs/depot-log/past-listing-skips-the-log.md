# A listing at a time omits files, or shows the present

- **Found by** a model tester.
- **Symptom.** A lagging site answered `/v1/list?at=T` with 200 and no files. A node with a slow clock listed the current heads.
- **Cause.** The node compared T with its own clock, and asked the log only for the depots in its current listing.
- **Fix.** The first page resolves T in the log of every depot of the prefix, and waits until a local quorum has applied that number. A majority of sites names the depots of a prefix without `/`, and all depots without a number are then closed through T.
- **Cost.** A past listing of several depots, or one with a future time, needs a majority of sites. The former takes a round in each of the 256 logs, unless its node has closed a later time.
- **Test.** The first three tests of `tests/acceptance/test_listings.py`.
