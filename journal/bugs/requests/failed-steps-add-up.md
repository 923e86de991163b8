# The timeouts of a request's failing steps added up

- **Found by** a model, from reading.
- **Symptom.** Each step had 8 s, and many requests go on after a failed one: `verify` and `/v1/read` with their next entries, `/v1/delta` after the lookup of its base. A failed read then also waited for the confirmation of its rights.
- **Fix.** `RequestTimer` sums the time of the steps that have failed since the request's last progress, and `retry_until` and `run_until` shorten each later step by it. A step keeps the allowance for its size. A step that succeeds or is refused is progress.
- **Rejected.** One timeout around the handler, from the request's arrival. It cannot tell a slow step that will succeed from one that will fail, so on a loaded machine it would fail large tags, purges and listings for good.
- **Cost.** A lock and a read of the clock for each step. After 9 s of nothing but failures, a request's remaining entries fail at once.
- **Open.** A step that succeeds after 7 s, followed by one that fails after 8 s, still gives the error after 15 s. The expected failure is `error_after_a_slow_step_comes_within_10_s_of_the_arrival`.
- **Tests.** Those of `request_timer.rs`, and `verification_of_many_versions_that_no_node_answers_ends_in_time`.
