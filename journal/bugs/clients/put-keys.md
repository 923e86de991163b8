# `put` used idempotency keys wrongly

Model testers found this in 0.3.0. Other bytes of the same size took over an abandoned key and added a root. An empty `--idempotency-key` gave two versions. The same key was refused on another machine.

- **Cause.** A command was identified by the size of its input. A node replaces an empty key for each attempt. The check for an existing path ignored the key.
- **Fix.** The identity has the hash. A blank key is a usage error. With a key, `put` computes the id of its version, and goes on if that exists.
- **Cost.** The file is hashed before the first request. A key that an earlier release left is not taken over.
- **Tests.** `put_of_other_bytes_does_not_take_over_an_abandoned_key`, `explicit_key_repeats_only_the_same_save_of_a_new_file`.
