# A save of a duplicate needed a holder of the original

- **Found by** a model tester, who stopped a file's owner at both sites and then copied the file.
- **Symptom.** `save` exited with 1, and stored none of its files, although it had all their bytes.
- **Cause.** A new file that equals a saved one is only named. A node that found no holder answered `unavailable`, after which the client repeated the same request.
- **Fix.** The node answers `receipt_expired`, as for a staged content. The client then stages each such content once, against the same base, so the change keeps its id.
- **Cost.** A save that loses any receipt also stages its duplicates.
- **Test.** `duplicates_are_saved_while_every_holder_of_their_original_is_down`.
