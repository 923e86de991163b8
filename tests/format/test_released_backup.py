"""A backup that 0.3.0 wrote verifies, restores and continues. Never regenerate its fixture."""

import json
import os
import shutil
from pathlib import Path

import pytest
from fixture import read_decisions, read_logs, run_cluster

DIRECTORY = Path(__file__).parent


def shorten_logs(snapshot):
    snapshot["log_lengths"] = [length // 2 for length in snapshot["log_lengths"]]


def lengthen_logs(snapshot):
    snapshot["log_lengths"][0] += 1


# Its manifest has no checksum, so a damaged digit is found by comparison with the catalog.
@pytest.mark.parametrize("damage_snapshot", [None, shorten_logs, lengthen_logs])
def test_released_backup_restores_whole_and_continues(tmp_path, damage_snapshot):
    backup = shutil.copytree(DIRECTORY / "backup-a2c7e56", tmp_path / "backup")
    if damage_snapshot:
        manifest = json.loads((backup / "backup.json").read_text())
        damage_snapshot(manifest["snapshot"])
        (backup / "backup.json").write_text(json.dumps(manifest))
    expected_logs = json.loads((DIRECTORY / "version-4/versions.json").read_text())
    expected_tables = json.loads((DIRECTORY / "version-4/decisions.json").read_text())
    with run_cluster(os.environ["DELTASTORE_BIN"], tmp_path / "cluster") as cluster:
        version_count = cluster.run_command("backup", "verify", backup)["version_count"]
        cluster.run_command("backup", "restore", backup)
        for path, log in read_logs(cluster, 1, expected_logs).items():
            assert log.keys() == expected_logs[path].keys()
        for expected_rows, rows in zip(expected_tables, read_decisions(cluster), strict=True):
            for expected, row in zip(expected_rows, rows, strict=True):
                assert expected.items() <= row.items()
        cluster.run_command("verify")
        cluster.run_command("clone", "game", tmp_path / "tagged", "--tag", "build-1")
        assert (tmp_path / "tagged/notes.txt").read_bytes() == b"merged\n"

        cluster.save_file("game/later", b"later")
        assert cluster.run_command("backup", "create", backup)["new_content_count"] == 1
        assert cluster.run_command("backup", "verify", backup)["version_count"] == version_count + 1
