# `get` failed while its site was receiving the version

- **Found by** a model tester.
- **Symptom.** At 2 Mbit/s between sites, the command line and Python gave up after about a minute.
- **Cause.** `/v1/read` sends its head before it has the content. The Rust client allowed for unknown work only until the head, and then for a fixed 30 s of silence. Python allowed `timeout_s` for each attempt.
- **Fix.** In Rust, a silent body is a timeout like a missing head, and later attempts get the same allowance for both. Python waits longer after each timeout of a download, if the node still answers `/healthz`. Progress frames from the node were rejected: older clients cannot parse them, and they would hide a node whose work hangs.
- **Cost.** The first attempt is still repeated after 30 s. If a running node never answers a download, Python waits for up to three hours.
- **Measured.** With 60 MiB at 2 Mbit/s, both clients failed in 2 of 2 runs before, and took 149 to 224 s in 2 of 2 after. With 30 MiB, 9 of 10 reads took about 62 s before and one failed; all 10 now succeed, but take 61 to 128 s.
- **Test.** `reply_with_unknown_work_may_pause_after_one_timeout`, `test_read_waits_longer_only_for_a_running_node`.
