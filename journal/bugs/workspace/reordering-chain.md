# Several reorderings made reads slow

- **Found by** a model's review of the work limit.
- **Symptom.** After three shuffles of a 64 MiB file, a read decoded 4 GiB.
- **Cause.** An insert traced its chain only if its own link exceeded a sixteenth of the limit, but the scattering of links multiplies.
- **Fix.** It also traces if its link reorders: an average window jumps between frames more than twice, or needs frames of 1.5 times its length. Tracing every insert was rejected, because each small edit would parse all links.
- **Cost.** One pass over the chain's instructions for such an edit.
- **Test.** `test_chain_of_reordering_deltas_is_within_the_read_work_limit`.
