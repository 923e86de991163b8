"""The fixtures of release_fixture.py open whole. Never regenerate one after its release."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from fixture import install_fixture, run_cluster

BINARY = os.environ["DELTASTORE_BIN"]
pytestmark = pytest.mark.parametrize(
    "fixture", [Path(__file__).parent / "release-0.4.0"], ids=["0.4.0"]
)


def read_replies(fixture, name):
    return json.loads((fixture / "replies.json").read_text())[name]


def check_fields(document, expected, context):
    """A later release may add fields."""
    if isinstance(expected, dict):
        for name, value in expected.items():
            check_fields(document[name], value, f"{context}.{name}")
    elif isinstance(expected, list):
        assert len(document) == len(expected), context
        for index, value in enumerate(expected):
            check_fields(document[index], value, f"{context}[{index}]")
    else:
        assert document == expected, context


def check_cluster(cluster, fixture, output_directory):
    for query, expected in read_replies(fixture, "queries").items():
        for node_index in (0, -1):
            reply = cluster.run_command(*query.split(), site_index=node_index)
            check_fields(reply, expected, query)
    cluster.run_command("verify")
    cluster.run_command("clone", "game/main", output_directory, "--shelf", "admin/1")
    assert "shelved\n" in (output_directory / "notes.txt").read_text()
    assert (output_directory / "art/shelved.bin").exists()


@pytest.mark.parametrize("source", ["index", "log"])
def test_cluster_opens_whole(tmp_path, fixture, source):
    install_fixture(BINARY, fixture, tmp_path)
    if source == "log":
        for path in tmp_path.glob("*/data/*.manifest"):
            path.unlink()
    with run_cluster(BINARY, tmp_path) as cluster:
        check_cluster(cluster, fixture, tmp_path / "clone")


def test_parity_rebuilds_a_node_while_the_other_site_is_erased(tmp_path, fixture):
    install_fixture(BINARY, fixture, tmp_path)
    for name in ("a1", "b1", "b2", "b3"):
        shutil.rmtree(tmp_path / name / "data")
    with run_cluster(BINARY, tmp_path) as cluster:
        nodes = cluster.run_command("cluster", "status", "--wait", "90")["nodes"]
        assert nodes[0]["status"]["parity_decoded_bytes"] > 0
        check_cluster(cluster, fixture, tmp_path / "clone")


def test_backup_restores_whole_and_continues(tmp_path, fixture):
    backup = shutil.copytree(fixture / "backup", tmp_path / "backup")
    with run_cluster(BINARY, tmp_path / "cluster") as cluster:
        cluster.run_command("backup", "restore", backup)
        check_cluster(cluster, fixture, tmp_path / "clone")
        cluster.save_file("game/later", b"later")
        assert cluster.run_command("backup", "create", backup)["new_content_count"] == 1
        cluster.run_command("backup", "verify", backup)


def test_workspace_keeps_its_unsaved_work(tmp_path, fixture):
    install_fixture(BINARY, fixture, tmp_path)
    (workspace := tmp_path / "workspace").mkdir()
    subprocess.run(["tar", "-xof", fixture / "workspace.tar.gz"], cwd=workspace, check=True)
    assert list(workspace.glob(".deltastore/pages-*"))
    with run_cluster(BINARY, tmp_path) as cluster:
        status = cluster.run_command("status", cwd=workspace)
        check_fields(status, read_replies(fixture, "status"), "status")
        cluster.run_command("save", "-m", "merge main again", cwd=workspace)
        for name, origin in (("moved", "rename"), ("copy", "copy")):
            [head] = cluster.run_command("heads", f"game/dash/art/{name}.bin")["heads"]
            assert head["origin"] == origin
        unmerged = cluster.run_command("changes", "game/main", "--unmerged-into", "game/dash")
        assert unmerged["changes"] == []
