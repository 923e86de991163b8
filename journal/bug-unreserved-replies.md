# Replies with many heads exhausted a node's memory

- **Found by** a model tester.
- **Symptom.** 370 unread 409 replies for a file with 512 heads, or 8 polls of 64 feeds, took over 3 GiB.
- **Cause.** An error had no permit, a whole reply lost its permit as soon as the connection took it, and a poll serialized all feeds at once.
- **Fix.** Every reply keeps its permit, raised to its size, until its last part is sent. A poll holds 1 MiB of feeds, and leaves the rest to `/v1/feed`.
- **Cost.** A reply above 128 KiB that is not streamed is copied once more. A listing's page is still read before its size is reserved.
- **Test.** `test_replies_with_many_heads_are_reserved_or_bounded`.
