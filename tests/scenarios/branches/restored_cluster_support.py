"""Restores a backup into the emptied nodes of a `harness.Cluster`."""

import shutil
import tomllib
from pathlib import Path


def create_backup(cluster):
    assert cluster.wait_for_convergence(), "the cluster did not converge"
    result = cluster.run_cli("backup", "create", cluster.root / "backup")
    assert result.returncode == 0, result.stderr


def restore_backup(cluster):
    for name in cluster.nodes:
        cluster.stop_node(name)
    for name, node in cluster.nodes.items():
        path = Path(node["command"][node["command"].index("--config") + 1])
        shutil.rmtree(path.parent / tomllib.loads(path.read_text())["data_directory"])
        cluster.start_node(name)
    assert cluster.wait_for_convergence(), "the emptied cluster did not start"
    result = cluster.run_cli("backup", "restore", cluster.root / "backup")
    assert result.returncode == 0, result.stderr
    assert cluster.wait_for_convergence(), "the cluster did not converge"
