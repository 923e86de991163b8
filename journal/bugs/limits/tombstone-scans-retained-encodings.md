# A purge was quadratic in the retained encodings of a file

A model found it, from reading.

**Cause.** Each tombstone read every retained encoding of its storage key, to find those of its content and the deltas on it.

**Fix.** A retained delta has a second row under its base, so a tombstone reads only what it erases.

**Cost.** One more row of the index for each retained delta, until its release.

**Test.** `the_tombstone_of_one_content_reads_no_other_retained_encoding_of_its_key`.
