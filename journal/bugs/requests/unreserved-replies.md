# Replies with many heads exhausted a node's memory

- **Found by** a model tester.
- **Symptom.** 370 unread 409 replies for a file with 512 heads, or 8 polls of 64 feeds, took over 3 GiB.
- **Cause.** An error had no permit, a whole reply lost its permit as soon as the connection took it, and a poll serialized all feeds at once.
- **Fix.** Every reply keeps its permit, raised to its size, until its last part is sent. A poll holds 1 MiB of feeds, and leaves the rest to `/v1/feed`.
- **Cost.** A reply above 128 KiB that is not streamed is copied once more. A page is read before its size is known, so a node loads at most 65,536 heads of files with over 512 at a time, and shares their messages; further reads of such files wait or get 503.
- **Test.** `test_replies_with_many_heads_are_reserved_or_bounded` and `read_of_many_heads_runs_alone_and_blocks_no_small_read`.
