# A clone of several directories got half a change

- **Found by** a model tester of 0.3.0.
- **Symptom.** After the listing node was killed, two files of one change came from different saves, with status 0.
- **Cause.** An expired feed cursor was replaced by a default, and the separate listings were kept.
- **Fix.** The directories are listed again, until the feeds or two equal rounds confirm them.
- **Cost.** More listings after such a failure.
- **Later.** That never ended in a busy depot. All directories now have [one tree and one feed](../../decisions/sync-by-difference.md).
- **Test.** `included_directories_get_no_part_of_a_change_even_if_their_feed_cannot_be_read`.
