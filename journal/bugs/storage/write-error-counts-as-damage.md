# A failed write counted as damage to the content that was read

- **Found by** two model testers, who read the code and then failed one `fsync` with `EIO` on real nodes.
- **Symptom.** One failed `fsync` at each site during a purge destroyed the later versions everywhere, and one in `backup purge` did so in the backup.
  After one in a recompression, a fallback holder dropped its intact copy at the handoff.
- **Cause.** Purges, recompression, repairs and exports write inside `use_chain`, which took every `EIO` for damage to the chain. The purge then skipped the marked dependant and erased its base.
  Nothing checked a mark again before a dismissal or a drop. The simulated `fsync` failed without an error number, so no test saw it.
- **Fix.** An error of the operation is only a reason to check. `use_chain` marks a content if a link fails its checksum, or if a rebuild that writes nothing fails; otherwise it returns an error that is no damage.
  A purge, a dismissal and a handoff rebuild a marked content before they give it up. A purge also no longer gives up a dependant whose new base is damaged in bytes that it does not need.
  Separate types for read and write errors were rejected: these operations also read their own temporary files and the caller's input, which fail with the same errors as a stored record.
- **Cost.** One rebuild after a failed write, and one before each dismissal. None on the path of a save or a read.
- **Test.** `write_errors` fails each mutating call of a purge, a recompression and a repair in turn. The store's model test now purges, and fails writes, syncs, creations, renames and removals with `EIO`;
  both of its tests fail on the old code. `content_whose_read_error_has_ended_is_not_given_up` covers the dismissal.
