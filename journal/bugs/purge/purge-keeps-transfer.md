# A purged content went on to a slower site

- **Found by** a model, from a tester's single sighting of purged bytes in a temporary file.
- **Symptom.** With one site at 40 Mbit/s, a file of 100 MiB was purged right after its save. All nodes reported its erasure after 2 s, but the holder kept the unlinked file and sent it to that site for another 40 s.
- **Cause.** An erasure dropped only the transfers that were idle, because it knew only their storage keys.
- **Fix.** A complete encoding is published with its content's hash, and an erasure releases it at once. That ends its pushes and pulls.
- **Cost.** None. The chunks that are in flight still arrive, and the receiver then discards them.
- **Test.** `purge_ends_the_transfer_of_its_content_to_a_lagging_site`.
