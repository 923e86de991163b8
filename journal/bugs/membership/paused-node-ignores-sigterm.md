# A paused node handled no SIGTERM

- **Found by** a model, in the project's own records.
- **Symptom.** A node whose data directory hung could be stopped only with SIGKILL.
- **Cause.** The handler runs on the threads that the pause blocks.
- **Fix.** During a pause, SIGINT and SIGTERM have their default action.
- **Cost.** Such a stop writes no checkpoint, so the next start replays more of the logs.
- **Test.** `test_sigterm_stops_a_paused_node`.
