# The chain depth confirmed a guess at a hidden content

- **Found by** a model tester.
- **Symptom.** Of 31 guesses at the content of a hidden copy, only the right one had `Deltastore-Chain-Depth: 1`.
- **Cause.** A storage key stores each content once, and every token saw its stored form.
- **Fix.** A restricted token gets depth 0, no base, and the size as `stored_bytes`. Still open: the encodings that `/v1/read` and `/v1/delta` send depend on the stored form. Hiding that would take a new encoding for each download of a restricted token, whose timing would still differ, or a storage format without shared contents.
- **Cost.** `inspect` and `verify` show stored sizes only to a token that may read everything.
- **Test.** `test_stored_form_does_not_confirm_a_hidden_content`; `test_chunk_does_not_confirm_a_hidden_content` is expected to fail.

Equal encodings would not end the disclosure. A right guess adds nothing to the holder's `content_bytes`, which any token may read, and the same counters show which node
holds the source of a Save As. Both follow from storing related files under one key, which is what makes a copy free and a Save As a delta, so no fix keeps those promises.
The second read after `may_disclose` needs no check: it allows one encoding, which has no ancestors.

Three ways to close it were considered again, by reasoning only:

| option | why not |
|---|---|
| one fresh encoding for every restricted token | that is nearly every artist's token, and loses the stored downloads; a right guess still adds no stored bytes, and its rebuild applies fewer deltas |
| no counters for restricted tokens | released tokens may read status and metrics, and a monitoring token has no file right at all; the holder still shows in latency, and in which saves fail while a node is down |
| a storage key of its own for a hidden copy | rights are in tokens that may be created after the save, so no save knows which files will be hidden from whom; every branch and Save As would have to store its content again |

So each channel could be narrowed, at a cost to every user, but the disclosure ends only with the sharing. It needs an exact guess at a whole file.
