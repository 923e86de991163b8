# A save of unknown outcome was recorded over later commands

- **Found by** models that tested 0.4.0 with one short outage, and by comparing 228 pairs of commands with the same history without an outage.
- **Symptom.** With status 0: after `revert`, `sync --exact` or `merge --abort`, the next save reversed the late version; `sync` dropped a newer mark of `edit`; `mv` stopped being a rename;
  `resolve` merged an unlisted head, ignored `--take`, or skipped the rest of a directory; `save --keep-open` ended the lock; a tag lacked the save; a save of another path forgot it.
- **Cause.** The record assumed that nothing had happened since the request, and each command decided by itself whether to look the save up.
- **Fix.** [One gate](../../decisions/workspace-gate.md). A command that changes a file of the save is refused or abandons it. Newer marks are in a new setting, late heads count as unreported,
  and `resolve` compares its choice with the stored result, also after a save that succeeded.
- **Cost.** None without a pending save. With one, `--keep-open` takes its locks again in one more request.
- **Test.** `outages/scenarios.rs` and `saves_of_unknown_outcome_and_later_commands_keep_every_rule` of the workspace model, whose rule for `revert` had excused the first symptom; `branches/unfinished.rs`.
