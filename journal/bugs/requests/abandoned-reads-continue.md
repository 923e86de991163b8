# A node finished the downloads that their clients had abandoned

- **Found by** a model, by reading the code. A hedge that had lost, an interrupted command and a timeout each left their read in the node's queues, which fed an overload.
- **Cause.** `half_close` keeps hyper from noticing the end of a connection, so that no save stops between two steps. The groups of a `/v1/read` were also detached tasks.
- **Fix.** The listener watches the socket during `/v1/read`, `/v1/files` and `/v1/chunks`, and drops the connection at its end. The groups are aborted with their reply, so a queued job leaves its queue.
  A running job ends, and the store caches its delta. A first version only peeked for the end, which the `close_notify` of TLS hides.
- **Cost.** A client that closes its side for writing, as `nc -N` does, gets no reply to those three requests. Turning `half_close` off would have done that to all, `/healthz` included.
- **Open.** A call that was already sent to another node runs there. Listings and `/v1/delta` are not cancelled: a snapshot or a page that takes longer than its clients' timeout would be computed again for each of them.
  The gain under overload was not measured.
- **Test.** `end_of_the_stream_cancels_only_a_cancellable_request` in `server/src/listener.rs`.
