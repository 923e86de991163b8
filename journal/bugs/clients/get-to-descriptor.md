# `get -o /dev/stdout` replaced a log

A model tester found this in 0.3.0, with stdout appending to a file.

- **Cause.** `get` resolved the link and renamed over its target.
- **Fix.** The name of a descriptor is written as a stream.
- **Cost.** None.
- **Tests.** `output_to_a_descriptor_keeps_the_file_behind_it`.
