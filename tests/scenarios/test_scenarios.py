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
    "full_site_is_relieved",
    "mapped_edit_on_overlayfs_is_lost",
    "exhausted_inodes_are_not_reported",
    "status_hides_site_with_one_way_cut",
    "raw_upload_misses_compressed_member",
    "release_of_two_files_omits_first_save",
    "release_fails_during_site_outage",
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
]
# Each has a line in the README or in docs/known-issues.md.
OPEN_BUGS = [
    "abandoned_downloads_refuse_saves",
    "site_with_forked_layout_misses_restore --lost-voter",
    "old_layout_file_splits_cluster --copy",
    "forced_mark_lost_splits_cluster --copy",
    "cut_off_site_misses_purge_or_revocation",
    "cut_off_site_misses_purge_or_revocation --token",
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
    }
    for _ in range(OPEN_BUG_RUN_COUNT if scenario in OPEN_BUGS else 1):
        result = subprocess.run(
            command,
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode == 1:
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
