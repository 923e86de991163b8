# The build loop ended during an outage

- **Found by** a model tester of 0.3.0.
- **Symptom.** `changes --follow` exited with 1 if its site was down when it started. The manual's loop also recorded a change as built after a failure.
- **Cause.** The first requests were outside the retry loop.
- **Fix.** With `--after` or `--since`, all are repeated. The loop repeats a failed sync, and records each result.
- **Cost.** With those options, a wrong URL gives repeated warnings instead of an exit.
- **Test.** `follow_waits_for_a_node_that_is_down_at_its_start`.
