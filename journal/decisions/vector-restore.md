# Restoring deflate streams with vector instructions

**Problem.** Turning tokens into bits took 89 of the 216 CPU ms in which a holder rebuilt a PNG on a cached head. Every sync and every deferred rebuild of a compressed file does it too.
The portable encoder spends about 8 instructions on each token byte, and 25 more on a match. Unlike decoding, it has no chain of dependent loads, so it can be vectorized.

**Decision.** With AVX-512 VBMI, each of 64 token bytes becomes one field of at most 15 bits. A match has four bytes and four fields, so nothing has to be compacted. Byte permutations do the table lookups,
shifts join the fields into 8 or 16 words, and the portable writer appends those. A span with the end of a block, an aliased length or an error goes to the portable encoder, which alone decides what is valid.

MB of the file per second, on one thread of a busy EPYC (Zen 4), with tables and separators; two alternating runs:

| | PNG | FBX | EXR | TIFF |
|---|--:|--:|--:|--:|
| portable | 215, 216 | 172, 172 | 253, 253 | 190, 195 |
| vectors | 730, 710 | 599, 569 | 682, 616 | 807, 701 |

**Cost.** A second encoder of 250 lines, and the crate's one `unsafe` call, after the detection of the features. Loads and stores are casts of arrays, so untrusted input reaches no pointer.
A test compares both encoders on random codes and tokens, including invalid ones. It compares nothing on a processor without the features.

**Not built.** AVX2 and NEON have no lookup in 256 bytes that is cheaper than the scalar loads, by my count of instructions. So most Intel desktops and all Apple machines keep the portable speed.
A branchless scalar loop over tokens came to about as many instructions as the present one.
