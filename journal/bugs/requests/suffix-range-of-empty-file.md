# A suffix range of an empty file got 416

- **Found by** a model tester, against RFC 9110, section 14.1.
- **Symptom.** `Range: bytes=-5`, the tail of a log, failed while the file was empty.
- **Cause.** Every empty range counted as unsatisfiable.
- **Fix.** A suffix of nonzero length gets 200 with the empty content, since `Content-Range` cannot name an empty part.
- **Cost.** None.
- **Test.** `only_a_suffix_range_of_an_empty_content_is_satisfiable`.
