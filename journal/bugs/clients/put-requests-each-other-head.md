# `put` sends one request for each other head

**Found by** the timing of the tests under Wine, where `the_traffic_of_resolve_is_linear_in_the_heads` had not ended after 500 s on a loaded machine.

**Symptom.** A `put` to a file with 200 heads took seconds. The node's metrics showed 25,443 `get_version` requests for 286 saves.

**Cause.** The warning about other heads fetched each of them, one after the other.

**Fix.** It fetches the file's heads once. A head that someone merges in between is printed as its id alone.

**Cost.** None.

**Test.** `put_describes_all_other_heads_with_one_request` counts 3 requests without the fix.
