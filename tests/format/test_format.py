"""Data directories of every released format open whole. Never regenerate a released fixture."""

import json
import os
from pathlib import Path

import pytest
from blake3 import blake3
from fixture import (
    COMPRESSED_PATHS,
    ORIGIN_PATHS,
    PATHS,
    PURGED_INDEXES,
    PURGED_PATH,
    PURGED_SECRET,
    SAVE_AS_PATHS,
    install_fixture,
    read_decisions,
    read_logs,
    run_cluster,
)


@pytest.mark.parametrize(
    "fixture_name",
    ["version-1", "version-2", "version-2-1d53aac", "version-3", "version-4", "version-5"],
)
def test_released_data_opens_whole(tmp_path, fixture_name):
    binary, fixture = os.environ["DELTASTORE_BIN"], Path(__file__).parent / fixture_name
    install_fixture(binary, fixture, tmp_path)
    expected_logs = json.loads((fixture / "versions.json").read_text())
    versions = {id_: version for log in expected_logs.values() for id_, version in log.items()}
    assert any(len(version["parents"]) == 2 for version in versions.values())
    assert any(version["copied_from"] for version in versions.values())

    with run_cluster(binary, tmp_path) as cluster:
        for site_index in range(2):
            for path, log in read_logs(cluster, site_index, expected_logs).items():
                assert log.keys() == expected_logs[path].keys()
                assert all(versions[id_].items() <= log[id_].items() for id_ in log)
            # Fixtures before version-5 have an index without file ids.
            logs = read_logs(cluster, site_index, PATHS)
            file_ids = [{version["file_id"] for version in logs[path].values()} for path in PATHS]
            roots = [[id_ for id_, v in logs[path].items() if not v["parents"]] for path in PATHS]
            assert file_ids == [set(roots[0]), set(roots[1]), set(roots[1])]
        output = tmp_path / "output"
        for id_, version in versions.items():
            if version.get("purged"):
                with pytest.raises(RuntimeError, match='"error":"purged"'):
                    cluster.run_command("get", version["path"], "--version", id_, "-o", str(output))
            elif not version["deleted"]:
                cluster.run_command("get", version["path"], "--version", id_, "-o", str(output))
                assert blake3(output.read_bytes()).hexdigest() == version["hash"]
        cluster.run_command("verify")
        holders = cluster.run_command("inspect", PATHS[0])["holders"]
        assert [max(item["depth"] for item in holder["contents"]) for holder in holders] == [16, 16]

        cluster.run_command("clone", "game", str(tmp_path / "tagged"), "--tag", "build-1")
        assert (tmp_path / "tagged/notes.txt").read_bytes() == b"merged\n"
        assert not (tmp_path / "tagged/renamed.txt").exists()
        head_id = cluster.run_command("heads", PATHS[0])["heads"][0]["id"]
        assert cluster.save_file(PATHS[0], b"a later version", head_id) not in versions


@pytest.mark.parametrize("fixture_name", ["version-3", "version-4", "version-5"])
def test_token_chains_numbers_and_locks_open_whole(tmp_path, fixture_name):
    binary, fixture = os.environ["DELTASTORE_BIN"], Path(__file__).parent / fixture_name
    install_fixture(binary, fixture, tmp_path)
    expected_tables = json.loads((fixture / "decisions.json").read_text())
    assert [len(table) for table in expected_tables] == [12, 1]
    with run_cluster(binary, tmp_path) as cluster:
        for expected_rows, rows in zip(expected_tables, read_decisions(cluster), strict=True):
            for expected, row in zip(expected_rows, rows, strict=True):
                assert expected.items() <= row.items()
        for path in COMPRESSED_PATHS:
            contents = cluster.run_command("inspect", path)["holders"][0]["contents"]
            # Only a token delta is this small.
            assert sum(item["stored_bytes"] < item["size"] / 10 for item in contents) == 3


def test_save_as_and_purge_open_whole(tmp_path):
    binary, fixture = os.environ["DELTASTORE_BIN"], Path(__file__).parent / "version-4"
    install_fixture(binary, fixture, tmp_path)
    with run_cluster(binary, tmp_path) as cluster:
        holders = cluster.run_command("inspect", SAVE_AS_PATHS[1])["holders"]
        depths = [sorted(item["depth"] for item in holder["contents"]) for holder in holders]
        assert depths == [[0, 1], [0, 1]]
        for site_index in range(2):
            versions = read_logs(cluster, site_index, [PURGED_PATH])[PURGED_PATH].values()
            assert sum(version.get("purged", False) for version in versions) == len(PURGED_INDEXES)
        cluster.run_command("cluster", "status", "--wait", "90")
    files = [path for path in tmp_path.glob("*/data/**/*") if path.is_file()]
    assert files
    assert [path for path in files if PURGED_SECRET[50:150] in path.read_bytes()] == []


@pytest.mark.parametrize("source", ["index", "log", "backup"])
def test_origins_and_forced_saves_open_whole(tmp_path, source):
    binary, fixture = os.environ["DELTASTORE_BIN"], Path(__file__).parent / "version-5"
    directory, backup = tmp_path / "cluster", str(tmp_path / "backup")
    install_fixture(binary, fixture, directory)
    if source == "log":
        for path in directory.glob("*/data/catalog.manifest"):
            path.unlink()
    if source == "backup":
        with run_cluster(binary, directory) as cluster:
            cluster.run_command("backup", "create", backup)
        directory = tmp_path / "restored"
    expected_logs = json.loads((fixture / "versions.json").read_text())
    with run_cluster(binary, directory) as cluster:
        if source == "backup":
            cluster.run_command("backup", "restore", backup)
        logs = read_logs(cluster, 1, ORIGIN_PATHS)
    versions = {id_: version for log in logs.values() for id_, version in log.items()}
    for path in ORIGIN_PATHS:
        assert all(v.items() <= versions[id_].items() for id_, v in expected_logs[path].items())
    by_origin = {version.get("origin"): version for version in versions.values()}
    file_ids = {by_origin[name]["file_id"] for name in ("edit", "rename", "restore", "merge")}
    assert file_ids == {by_origin["new"]["id"]}
    assert by_origin["copy"]["file_id"] == by_origin["copy"]["id"]
    assert [v["origin"] for v in versions.values() if v.get("forced")] == ["restore"]
