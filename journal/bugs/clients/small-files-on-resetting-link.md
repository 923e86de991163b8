# Small files made no progress on a link that resets

- **Found by:** a proxy that shares 4 MB/s and resets all connections every 4 s, with 400 files of 100 kB.
- **Symptom:** `save` and `clone` failed after the retry timeout, and so did each repetition. A gateway's `Retry-After` was ignored.
- **Cause:** 16 batches of 2 MiB shared the link and would have ended together, after the next reset. Each retry sent all of them again. The Python client did the same with one batch of 8 MiB.
- **Fix:** the requests of one save or download share a window of bytes in flight (`client/src/window.rs`). It is unlimited until a connection is cut. A reset makes it a quarter of the bytes in flight, each reply adds half of its request's bytes, and a batch is sent in parts that fit. A request is repeated for as long as its window has replies or decreases. A hedge does not wait for the window, which a paused node could otherwise hold. The Python client sizes its single batch by the same rule.
- **`Retry-After`:** that of a gateway defers the request's attempts at that URL, by at most half the retry timeout, so that one more attempt is always made. A node's own is the constant 1; obeying it would turn a failover of 10 ms into 1 s.
- **Rejected without measuring:** smaller fixed batches slow every healthy link, and only move the threshold. Keeping the complete frames of a cut reply helps only downloads.
- **Cost:** a few uncontended locks for each batch, not measured. After a node's death the window grows back over several round trips. A single request that cannot resume must still fit between two resets, and in Python that is a whole file.
- **Test:** `python/tests/test_unstable_links.py` for both clients, and the tests in `window.rs`.
