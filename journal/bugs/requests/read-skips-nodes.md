# A read gave up before it had asked every node

- **Found by** a model, from reading.
- **Symptom.** A content that only an unlikely holder had gave 503 if the likely ones took over 1 s to answer. Python failed after two silent nodes, although its third URL worked.
- **Cause.** A node asked all nodes only in its third attempt, but retries end 1 s after the first failure. In Python, one silence of 30 s outlasts the retry timeout.
- **Fix.** The second attempt asks all nodes. Python goes on after a silent or unreachable node until it has tried each URL. The Rust client needs no change: it tries the next node beside a silent one.
- **Cost.** Without any running node, Python waits `timeout_s` for each URL.
- **Test.** The scenario `read_asks_an_unlikely_holder_although_the_likely_ones_answer_slowly`, `test_silent_nodes_do_not_end_the_retries_before_the_last_node`.
