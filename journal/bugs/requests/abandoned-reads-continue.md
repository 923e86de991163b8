# A node finished the downloads that their clients had abandoned

- **Found by** a model, by reading the code. A hedge that had lost, an interrupted command and a timeout each left their read in the node's queues, which fed an overload.
- **Cause.** `half_close` keeps hyper from noticing the end of a connection, so that no save stops between two steps. The groups of a `/v1/read` were also detached tasks.
- **Fix.** The listener watches the socket during `/v1/read`, `/v1/files` and `/v1/chunks`, and drops the connection at its end. The groups are aborted with their reply, so a queued job leaves its queue.
  A running job ends, and the store caches its delta. A first version only peeked for the end, which the `close_notify` of TLS hides.
- **Cost.** A client that closes its side for writing, as `nc -N` does, gets no reply to those three requests. Turning `half_close` off would have done that to all, `/healthz` included.
- **Test.** `end_of_the_stream_cancels_only_a_cancellable_request` in `server/src/listener.rs`.

## Listings, rebuilds and forwarded reads

- **Symptom.** 400 abandoned reads of compressed files made 521 threads, which all finished their rebuilds.
- **Cause.** The rebuild of a part took a thread at once, without a queue; the parts of a download were detached tasks; and a call ran to its end at the holder. Listings and `/v1/delta` were not watched.
- **Fix.** Every `GET` with the read right is cancelled, as are polls and verifications. The rebuild of a whole content above 1 MiB, and the conversion of a token delta, wait in the queue of jobs, once for all their readers. The handler of a `ReadChunk` signals each 500 ms that it is pending, and its caller cancels it if it has left.
- **Cost.** Such a rebuild takes a second hop to a thread, and eight of 2 to 16 MiB run at a time. A client that closes its side for writing gets no reply to any read. A step that outlasts the client's 30 s starts again with its retry.
- **Tests.** `only_requests_without_an_effect_are_cancellable`, `cancellable_handler_ends_only_if_its_call_is_abandoned`, `cancellable_task_ends_with_its_result`, and `only_the_conversion_of_a_part_and_the_rebuild_of_a_whole_content_are_long`.
