# Waiters for shared work failed one after another, or waited for a paused node

- **Found by** models, by reading the code. 23 requests for one unreadable tag took 25 s, twelve for one page of a proxy 79 s, and 56 programs on a mount 90 s. A proxy's lookup waited as long as a node was paused within its reply. A proxy's error took 15 s or more.
- **Cause.** A cache's guard and `OnceCell` share a success, but after a failure run the next waiter's attempt. The proxy read a reply's body outside `Failover`, and began its retry timeout at the first failure.
- **Fix.** `Flights::run_or_join` shares a result, also a failure of the site. After one caller's own refusal, all others run at once. It serves a node's pages, tags and chain verdicts, the proxy's pages and the mount's rebased tree; the proxy's lookups and token checks share such failures too.
  The proxy reads the body inside the attempt. After a 503 that took over a second, it ends the request 9 s after its start.
- **Later.** A model tester showed that the content cache's guards had no deadline around them: 30 readers of one unreachable version took 33 s. `SharedFetches` now shares their failure, and `SharedRuns` shares any result, so a caller waits for two runs at most.
  The tests are in those two modules, and `concurrent_readers_of_a_chunk_that_no_node_serves_all_fail_in_time`.
- **Tests.** `flights.rs`, `concurrent_requests_fail_together` in `page_cache.rs`, `tests/system/farms/test_proxy_timeouts.py`, and the scenarios `farms/proxy_read_waits_for_paused_node` and `farms/mount_errors_wait_for_each_other`.

## Requests for a repository's purges

- **Found by** a model, by reading the code. With two sites down, the Nth concurrent `POST /v1/purges/repository` failed after N times 4 s.
- **Cause.** They queued on the lock of the search, and each repeated its failing step.
- **Fix.** They join one search, and share its failure. A timeout on the lock was rejected: the waiters would get "call again", and their clients would still fail in series.
- **Test.** `test_concurrent_requests_for_repository_purges_fail_together`.
