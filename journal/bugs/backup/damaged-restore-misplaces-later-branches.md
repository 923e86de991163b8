# A damaged restore gave a later branch another tree, in three ways

**Found by** a model tester, with random damage to backups. [Restoring later branches](damaged-restore-drops-later-branches.md) caused all three; 0.4.0 dropped those branches.

| trigger | cause | fix |
|---|---|---|
| Two damaged log entries | The first gap got the changes of both. The counts added up, so the bounds looked certain. | From the first change of a lost entry to the last such entry, all changes have the same bounds. A branch that starts among them is dropped and named. |
| A repair, and then one damaged record | The repaired change follows the first copy of the branch's entry, so the branch was created without it. | A branch is created after the last copy of every earlier change. |
| A damaged entry, and a lost change without a number | The manifest's last number counts such changes, and the unexplained number went to the gap. | The manifest also has the last numbers of the logs. Without them the last number is only an upper bound. |

The same restore reverted every lock and release after the damage. It now appends those of the intact entries, but no acquisition after a lost entry:
the first version did, and a tester showed that it granted a lock which the lost entry had made the log refuse (`operator/damaged_restore_grants_refused_lock`).

**Cost.** More branches are dropped: those that start between two damaged entries, and, until the first `backup create` after the upgrade, most of those after a damaged change. The manifest has a new optional field.
A lock that was granted after a lost entry is not restored.

**Remaining.** A branch of copies names its source by a number that the restore has reserved, so `merge` refuses it (`operator/damaged_restore_disconnects_copied_branch`).

**Tests.** The scenarios `operator/damaged_restore_gives_branch_later_change`, `repaired_backup_restores_branch_without_change` and `damaged_restore_returns_released_lock`, and `lost_change_without_a_number_shifts_no_intact_one`.
The tester's script of the third case passes too, but its set-up must win a race. 40 restores with random damage gave no wrong branch.

**Open.** If the omitted acquisition renewed a lock, the later release names an unknown grant, and the lock returns. `operator/damaged_restore_returns_renewed_and_released_lock` is expected to fail.
