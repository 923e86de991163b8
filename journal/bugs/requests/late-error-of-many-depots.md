# A read of versions in many depots got its errors late

- **Found by** reading, and then on a cluster with one paused site.
- **Symptom.** `/v1/read` of 4,096 unknown versions in as many depots had no reply after 20 s.
- **Cause.** Eight partitions were searched at a time, and each had a timeout of its own.
- **Fix.** All partitions of a request are searched at once.
- **Cost.** Such a request has more small calls in flight.
- **Test.** `lookups_in_many_partitions_fail_within_one_timeout`.
