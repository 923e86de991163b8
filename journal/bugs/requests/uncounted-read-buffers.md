# Plain HTTP connections kept large buffers outside the limits

- **Found by** a model, from reading.
- **Symptom.** 400 idle connections that had each sent 2 MiB took 99 MB at a limit of 64 MiB.
- **Cause.** hyper enlarges its buffer up to 400 KB while reads fill it, and keeps it.
- **Fix.** A read has at most 32 KiB, unless the connection has reserved the largest buffer from another sixteenth of `request_memory_bytes`. Closing the connection instead would make busy clients reconnect for each request.
- **Cost.** By default, about 200 connections of one address read in large steps, and further ones in steps of 32 KiB.
- **Test.** `test_connections_that_have_read_a_long_body_are_within_the_memory_limit`.
