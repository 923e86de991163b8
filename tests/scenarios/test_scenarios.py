"""Runs the scripts of this directory, each on a cluster in namespaces of its own.

A script exits with 0 if its promise holds, with 1 if it does not, and with 2 if its set-up failed.
With `--control` it leaves its trigger out.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_S = 600
# Some open bugs depend on a race, so one counts as gone only if it shows in none of these runs.
OPEN_BUG_RUN_COUNT = 5

FIXED_BUGS = [
    "large_save_is_refused_for_present_predecessor",
    "full_site_is_relieved",
    "abandoned_downloads_refuse_saves",
    "mapped_edit_on_overlayfs_is_lost",
    "exhausted_inodes_are_not_reported",
    "status_hides_site_with_one_way_cut",
    "raw_upload_misses_compressed_member",
    "release_of_two_files_omits_first_save",
    "release_fails_during_site_outage",
    "storage/cut_off_node_fails_locks_of_healthy_site",
    "verify_skips_purged_and_system_records",
    "verify_skips_purged_and_system_records --revocation",
    "relock_at_other_site_omits_releasing_save",
    "purge_keeps_upload_of_unknown_outcome",
    "verify_skips_tags_and_records",
    "verify_skips_tags_and_records --catalog",
    "dead_node_removal_saves_truncated_upload",
    "purge_ends_unrelated_stored_upload",
    "abandoned_site_cannot_be_backed_up",
    "interrupted_discard_saves_truncated_upload",
    "purge_fails_unrelated_upload",
    "purge_keeps_relayed_upload",
    "forced_mark_lost_splits_cluster",
    "forced_mark_lost_splits_cluster --heal",
    "forced_mark_lost_splits_cluster --minority",
    "client_uses_both_halves_of_cluster",
    "old_layout_file_splits_cluster",
    "old_layout_file_splits_cluster --heal",
    "overlapping_purge_is_confirmed_without_record",
    "paused_node_repeats_finished_command",
    "rejoined_site_accepts_revoked_token",
    "rejoined_site_accepts_revoked_token --unaware",
    "site_with_later_epoch_misses_restore",
    "site_with_forked_layout_misses_restore",
    "site_with_forked_layout_misses_restore --lost-voter --rejoin",
    "abandoned_site_backup_omits_unmoved_replicas",
    "replaced_machine_refuses_content_disk",
    "returning_site_stops_restored_cluster",
    "returning_site_stops_restored_cluster --recovery",
    "rejoined_node_keeps_tombstone_of_undone_purge",
    "rejoined_node_keeps_tombstone_of_undone_purge --unmarked",
    "adding_several_nodes_uses_wan",
    "backup_lacks_acknowledged_lock_of_down_site",
    "large_inline_limit_refuses_saves",
    "forced_exact_sync_fails_on_ignored_directory",
    "past_listing_gains_top_level_file",
    "released_lock_counts_behind_backlog",
    "import_restores_content_purged_in_branch",
    "tag_retry_at_lagging_site_changes_outcome",
    "lock_retry_after_503_names_former_holder",
    "cherry_pick_of_resolve_into_deletes_file",
    "undo_of_resolve_into_removes_later_edit",
    "merge_after_replacement_overlaps_whole_file",
    "undo_of_copy_deletes_original",
    "restore_of_old_path_counts_as_stale",
    "restore_of_old_path_counts_as_stale --unedited",
    "restore_of_old_path_counts_as_stale --move",
    "copy_of_old_version_cancels_undo",
    "stale_edit_passes_after_saved_undo_and_move",
    "stale_edit_passes_after_undo_of_rename",
    "stale_edit_passes_after_undo_of_rename --move",
    "access/policy_refusal_leaves_half_of_copied_branch",
    "access/refused_copied_branch_keeps_denials",
    "artist/revert_advised_by_sync_does_nothing",
    "artist/status_beside_sync_reports_false_edits",
    "branches/merge_into_tag_branch_restores_deleted_file",
    "branches/imported_branch_cannot_be_merged",
    "branches/merge_refuses_imported_branch_of_merge_commit",
    "branches/merge_refuses_imported_lines_with_common_hotfix",
    "branches/resolve_of_directory_drops_unwritten_merge_result",
    "branches/switch_discards_unsaved_pick",
    "branches/merge_of_imported_lines_edits_another_file",
    "branches/merge_of_imported_lines_edits_later_file_at_reused_path",
    "branches/merge_of_imported_lines_edits_later_file_at_reused_path --edit",
    "branches/merge_of_imported_lines_edits_later_file_at_reused_path --twin",
    "branches/merge_of_imported_lines_misses_rename_of_binary",
    "branches/merge_restores_file_deleted_in_imported_submodule",
    "branches/merged_imported_line_blocks_later_merges",
    "branches/merged_imported_line_blocks_later_merges --tag",
    "branches/merge_of_imported_lines_ignores_clean_merge_commit",
    "branches/merge_of_imported_lines_restores_undone_topic",
    "branches/merge_of_imported_lines_reverts_saved_change",
    "branches/merge_of_third_imported_line_restores_deleted_file",
    "branches/overlapping_imports_duplicate_future_commit",
    "branches/save_after_switch_is_numbered_before_earlier_save",
    "branches/resolve_discards_saved_undo_of_rebuilt_workspace",
    "branches/resolve_discards_saved_undo_across_rename",
    "branches/resolve_discards_saved_undo_with_clock_skew",
    "branches/save_skips_edited_unshelved_file",
    "branches/save_omits_edited_unshelved_file",
    "branches/save_omits_edited_unshelved_file --switch",
    "branches/move_to_former_path_disables_stale_check",
    "artist/part_boundaries_hide_stale_edit",
    "branches/merge_into_tag_branch_omits_file_added_again",
    "branches/status_beside_sync_lists_new_directories",
    "branches/save_stores_file_ignored_before_blank_cr_lines",
    "branches/blame_credits_merge_after_rename_in_copied_branch",
    "clients/import_of_future_commit_replaces_later_times --exact",
    "leads/newest_pattern_file_differs_by_prefix",
    "reports/blame_credits_merged_lines_to_merger",
    "artist/save_after_syncs_needs_five_copies_of_file",
    "artist/prefix_check_misses_stale_gzip_edit",
    "artist/frame_boundaries_hide_stale_zstandard_edit",
    "farms/deep_directory_crashes_mount",
    "farms/mount_errors_wait_for_each_other",
    "farms/parallel_large_reads_give_eio_on_slow_disk",
    "farms/proxy_page_keeps_old_stamp",
    "farms/proxy_read_waits_for_paused_node",
    "operator/cluster_upgrade_waits_for_running_lost_site",
    "operator/damaged_restore_drops_later_branches",
    "operator/damaged_restore_gives_branch_later_change",
    "operator/continued_damaged_restore_skips_intact_saves",
    "operator/damaged_restore_grants_refused_lock",
    "operator/damaged_restore_returns_released_lock",
    "operator/merge_into_new_branch_at_other_site_discloses_denied_file",
    "operator/repaired_backup_restores_branch_without_change",
    "operator/damaged_restore_gives_tag_to_refused_request",
    "operator/damaged_restore_uses_interrupted_run",
    "operator/interrupted_backup_drops_tag_of_complete_run",
    "operator/replication_lag_restarts_from_zero",
    "review/systemd_unit_refuses_mincore",
    "storage/failing_fsync_stops_reads",
    "storage/rename_beside_slow_node_sends_files_over_wan",
    "operator/merge_after_damaged_restore_omits_intact_changes",
    "operator/merge_after_damaged_restore_omits_intact_changes --late-damage",
    "operator/twice_damaged_restore_gives_branch_older_source",
    "artist/repeated_resolve_of_renames_stores_two_versions",
    "artist/repeated_resolve_of_renames_stores_two_versions --lost-request",
    "branches/stale_edit_passes_after_rename_with_conflict",
    "branches/stale_edit_passes_after_resolve_of_larger_edit",
]
# Each has a line in the README.
OPEN_BUGS = [
    "branches/second_edit_of_merged_line_is_refused_as_stale",
    "operator/damaged_restore_returns_renewed_and_released_lock",
    "branches/resolve_drops_edit_beside_lost_move",
    "branches/switch_forgets_unshelved_file_at_deleted_path",
    "lost_predecessor_stops_saves_during_site_outage",
    "branches/sync_fails_for_move_across_bind_mount",
    "branches/damaged_restore_blocks_merge_of_imported_lines",
    "operator/damaged_restore_disconnects_copied_branch",
    "site_with_forked_layout_misses_restore --lost-voter",
    "old_layout_file_splits_cluster --copy",
    "forced_mark_lost_splits_cluster --copy",
    "cut_off_site_misses_purge_or_revocation",
    "cut_off_site_misses_purge_or_revocation --token",
    "cut_off_removed_node_accepts_revoked_token",
]
# Their set-up must win a race. One that has lost it has shown nothing, and is repeated.
RACING_SETUPS = [
    "operator/damaged_restore_gives_tag_to_refused_request",
    "operator/interrupted_backup_drops_tag_of_complete_run",
]
EXPECTED_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def run_script(scenario):
    name, *options = scenario.split()
    command = ["timeout", str(TIMEOUT_S), "unshare", "--net", "--mount"]
    command += ["--map-root-user"] * (os.geteuid() != 0)
    command += ["sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += [sys.executable, DIRECTORY / f"{name}.py", *options]
    variables = {
        "PATH": f"{os.environ['PATH']}:/usr/sbin",
        "DELTASTORE_PYTHON_SOURCE": str(DIRECTORY.parents[1] / "python/src"),
        "PYTHONPATH": str(DIRECTORY),
    }
    final_statuses = [1] if scenario in OPEN_BUGS else [0, 1]
    for _ in range(OPEN_BUG_RUN_COUNT if scenario in OPEN_BUGS + RACING_SETUPS else 1):
        result = subprocess.run(
            command,
            cwd=DIRECTORY.parents[1],
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode in final_statuses:
            break
    return result


@pytest.mark.parametrize(
    "scenario", [*FIXED_BUGS, *(pytest.param(name, marks=EXPECTED_FAILURE) for name in OPEN_BUGS)]
)
def test_promise_holds(scenario):
    result = run_script(scenario)
    output = result.stdout + result.stderr
    if result.returncode not in (0, 1):
        raise RuntimeError(f"the set-up failed with status={result.returncode}:\n{output}")
    assert result.returncode == 0, output
