"""The data directory of a cluster that a release created, at a node of another cluster."""

import shutil

import pytest
from conftest import RELEASE_VERSION, Program, create_topology


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release is enough")
def test_node_refuses_an_upgraded_directory_with_a_later_epoch(release, current, tmp_path_factory):
    # The release stores these epochs without a layout id.
    release.run_command("site", "mark-lost", "c")
    release.run_command("site", "rejoin", "c")
    release.run_command("cluster", "status", "--wait", "90")
    release.kill_nodes()
    current.start_nodes()
    current.kill_nodes()
    other = Program(current.binary, tmp_path_factory.mktemp("other"))
    (other.directory / "topology.toml").write_text(create_topology(other.directory))
    other.run_command("cluster", "init", "topology.toml")
    data_path = "cluster/a1/data"
    shutil.copytree(current.directory / data_path, other.directory / data_path, dirs_exist_ok=True)
    result = other.run_process("node", "--config", "cluster/a1/node.toml")
    assert result.returncode == 1 and "belongs to another node or cluster" in result.stderr
