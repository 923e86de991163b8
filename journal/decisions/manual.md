# What the manual contains

**Problem.** The manual grew from 25,500 words to 40,900 (`wc -w` over `docs/**/*.md` at 2cda479), nearly half of them for contributors. Splitting it by
reader had made it easier to navigate, but longer, because each reader's pages repeated the others'.

| option | result |
|---|---|
| split by reader | 40,900 words; no fact was removed |
| shorter sentences and more tables | not tried again: the tables already held fragments that a newcomer could not follow |
| move the contributor pages beside the code | rejected: the same text would go stale in another directory |
| state each fact once, where it is generated or checked if possible | about 21,000 words |

**Decision.** Each kind of fact has one home.

| fact | home |
|---|---|
| commands and options, of the benchmarks too | `--help` |
| parameters and fields of requests | the OpenAPI document, which is generated from the routes and types |
| methods of the libraries | docstrings and rustdoc |
| a module's mechanism, with its batch sizes, thresholds and timeouts | its header and constants |
| procedures, limits that users meet, guarantees, rules that span modules, stored formats, benchmark methods | `docs/` |
| reasons and measurements | `journal/` |

The largest cuts were the field lists of the HTTP page, and the contributor pages' narration of queues, caches, pushes and probes. Four pages there, on the client,
the content store, its disks and token deltas, became one page and one section. The stored records and labels that they specified moved to the storage format.
Entries of this journal that cite a page for "the rules" mean that page at 2cda479 or earlier.

**Check.** Every identifier in backticks on the old artist, build and operator pages was searched for in the new pages, in all `--help` texts and in a running node's OpenAPI document.
The labels and JSON fields that were then in none of them were put back. That finds a lost name, not a lost sentence; for those, the pages were compared by reading.

**Reasons that left the manual.**

- A site counts as unreachable only on the word of nodes that reach another site, so that an isolated node does not make healthy sites alert.
- A suspect peer's timeout doubles each time that it does reply, so that an overloaded node's work does not spread to the fallback holders.
- Above 32 KiB, a client sends a request to a second node only if that one answers probes while the first does not. Otherwise a client that fills its own link would send everything twice.
- A file that was modified in the last two seconds is hashed twice for a save, because its times may be too coarse to show a write.
- Ignore files in UTF-16 or with CR alone are refused because git would match nothing with them.
- On Windows, a held file that is an edit fails the whole save because a change is atomic.
- Listing cursors are encrypted because they may name a file that the token cannot read.
- Predecessors are not part of a change's id, so that a retry that names others is the same change.
