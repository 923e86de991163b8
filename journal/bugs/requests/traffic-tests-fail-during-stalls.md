# Two traffic tests failed when the machine stalled

CI found this once, in the first seconds after its build. Both tests were wrong; the system was not.

- **Cause.** `clone_receives_small_and_large_files_compressed` counted liveness probes. Its 185,394 bytes equal an ordinary run plus 70 probes of 515 bytes, which a wait of several seconds sends. That is inferred from the count: 400 runs under load, and runs with paused nodes or delayed writes, did not repeat it. `another_process_resumes_each_kind_of_transfer` accepted any failure as its outage, also one of its timeout of 0.5 s before the node had a byte. Pausing the node for 2 s repeats that, with CI's count less one probe. The likely source of the stall is the write-back of the build.
- **Fix.** The test proxy counts no probes. `run_until_outage` repeats its command until the cut was reached. The bounds are unchanged. `scripts/test` flushes the build first, and CI builds without incremental state.
- **Cost.** No traffic test would notice too many probes, so `slow_request_causes_at_most_one_probe_in_10_ms` bounds them.
