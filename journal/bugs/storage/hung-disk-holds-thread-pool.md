# A hung content disk blocked saves on healthy disks

- **Found by** a model tester, with a disk that hung during a pass over a large content.
- **Symptom.** Every save above 1 MiB got 503 until `disk_timeout_s`.
- **Cause.** All threads of the shared pool waited for reads of that disk.
- **Fix.** A pool thread abandons a read after 3 s, and further reads of that disk from the pool fail at once until it has ended.
- **Cost.** A pass fails if one of its reads takes over 3 s. A read then continues at another holder.
- **Tests.** `hung_read_releases_its_pool_thread`.
