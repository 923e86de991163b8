# Two insertions of equal length hid a stale edit of a large file

- **Found by** a model tester.
- **Symptom.** Two users each inserted a different record of 2,000 bytes into a file of 32 MiB, or into a gzip file. The stale file was saved with status 0.
- **Cause.** Both insertions shift the rest of the file alike. Whatever lies at fixed offsets is then equal in the newer and the edited file, and absent from the older one: the chunks that were cut at each MiB,
  the headers of deflate blocks, or the rest of a stream. The shortcuts that avoid shingles and tokens took those chunks for the colleague's change.
- **Fix.** The parts are joined until their boundaries agree, which gives the chunks of one pass. A shortcut now also needs the start of a range that the newer version added: of the first one, or 16 chunks of another.
- **Tests.** `two_insertions_of_equal_length_hide_no_stale_edit`, `chunks_do_not_depend_on_the_length_of_the_parts`, and the scenario `artist/part_boundaries_hide_stale_edit`.

## Measurements

From `measure_descent`. The third set has 200 generated files of 0.3 to 12 MB, of random bytes or Unity text, plain or in gzip, with two insertions of 200, 2,000 or 20,000 bytes. A cell is false alarms; misses.

| | corpus, of 1,253; 2,506 | real-size, of 52; 104 | equal insertions, of 200; 200 |
|---|---|---|---|
| before | 128; 621 | 1; 3 | 0; 17 |
| joined parts alone | 128; 621 | not run | 0; 15 |
| shortcuts need the first added range | 128; 621 | 1; 3 | 0; 10 |
| **or a long one** | **128; 621** | **1; 3** | **0; 11** |
| no shortcuts at all | not run | not run | 0; 10 |
| a further rule: the longest missing run exceeds four times the longest kept one | 129; 620 | not run | 0; 6 |

The first range alone doubled the check's CPU time for EXR and TIFF, whose tables of offsets differ in every edit. With the long range, zip, EXR, TIFF and PSD take 1 to 5% more than before, in single runs on a busy machine.
The further rule was the new attempt at [the misses in general](../../decisions/stale-editor-buffers.md). It was not kept, because a false alarm came with it.
One plain text file is newly missed, since other chunks give other samples. A tester's rate of 22 misses in 39 gzip files did not repeat: the gzip files here had 16 in 152, and now have 9.
