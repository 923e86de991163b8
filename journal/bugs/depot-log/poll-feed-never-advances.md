# A feed of a poll never advanced

- **Found by** a model tester, as a regression after 0.3.0.
- **Symptom.** `POST /v1/poll` returned no file and the same cursor for a feed whose first page exceeded 1 MiB.
- **Cause.** The memory limit of the reply also applied to its first page.
- **Fix.** The first page with files is always returned. Above the limit, the request reserves the memory of its JSON first.
- **Cost.** Such a poll gets 503 while the node lacks that memory.
- **Test.** `test_replies_with_many_heads_are_reserved_or_bounded`.
