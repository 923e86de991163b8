# Request heads took memory outside the limits

- **Found by** a model's review of admission.
- **Symptom.** 500 connections with incomplete heads took 200 MB at a limit of 64 MiB, without a token.
- **Cause.** hyper buffers up to 400 KB before admission sees a request.
- **Fix.** A head above 16 KiB takes twice its length from a budget of its own, a sixteenth of `request_memory_bytes`, until its connection ends. Without that memory the connection is closed. The separate budget keeps anonymous clients from refusing ordinary requests.
- **Cost.** Two atomic operations for each read of a socket.
- **Test.** `test_incomplete_request_heads_are_within_the_memory_limit`.
