"""Writes a cluster with parity, its backup and a workspace, and the replies that they must give.

Usage, once for each release: python tests/format/release_fixture.py BINARY tests/format/release-VERSION
"""

import json
import os
import shutil
import sys
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from typing import Any

from fixture import START_TIMEOUT_S, Cluster, copy_node_data, run_cluster

NODES_PER_SITE = 3
# So many records do not fit into the log of a workspace's state.
TEXT_FILE_COUNT = 1500
QUERIES = [
    "branch list",
    "changes game",
    "changes game/main --unmerged-into game/dash",
    "changes game/dash --unmerged-into game/main",
    "ls game/dash/art --deleted",
    "ls game/nested/art --deleted",
    "log game/nested/art/renamed.bin",
    "log game/dash/notes.txt",
    "tag list",
    "locks game",
    "shelf list --all",
    "shelf show admin/1",
    "group list",
    "access list",
    "access check kim game/nested/art/0.bin",
    "policy show",
]


def edit_line(path: Path, index: int, text: str) -> None:
    lines = path.read_text().splitlines(keepends=True)
    lines[index] = f"{text}\n"
    path.write_text("".join(lines))


def save_branches(cluster: Cluster, main: Path, dash: Path) -> None:
    """Save a branch, a merge into it, a branch of that, a tag, a lock and two shelves."""
    rng = Random(1)
    for name in ("art", "text"):
        (main / name).mkdir(parents=True)
    for index in range(12):
        (main / f"art/{index}.bin").write_bytes(rng.randbytes(3000))
    for index in range(TEXT_FILE_COUNT):
        (main / f"text/{index}.txt").write_text("text\n")
    (main / "notes.txt").write_text("".join(f"line {index}\n" for index in range(40)))
    cluster.run_command("init", "game/main", cwd=main)
    cluster.run_command("save", "-m", "add", cwd=main)
    cluster.run_command("branch", "create", "game/main", "game/dash")
    cluster.run_command("clone", "game/dash", str(dash))

    edit_line(dash / "notes.txt", 0, "dash")
    cluster.run_command("rm", "art/2.bin", cwd=dash)
    cluster.run_command("save", "-m", "edit the branch", cwd=dash)
    edit_line(main / "notes.txt", 20, "merged")
    cluster.run_command("mv", "art/1.bin", "art/renamed.bin", cwd=main)
    cluster.run_command("save", "-m", "edit main", cwd=main)
    cluster.run_command("merge", "game/main", cwd=dash)
    cluster.run_command("save", "-m", "merge main", cwd=dash)
    cluster.run_command("branch", "create", "game/dash", "game/nested")
    cluster.run_command("tag", "create", "game/1.0", cwd=dash)
    cluster.run_command("lock", "art/3.bin", cwd=main)

    edit_line(main / "notes.txt", 39, "unmerged")
    cluster.run_command("save", "-m", "edit main again", cwd=main)
    edit_line(main / "notes.txt", 10, "shelved")
    cluster.run_command("mv", "art/4.bin", "art/shelved.bin", cwd=main)
    for message in ("kept", "deleted"):
        cluster.run_command("shelve", "-m", message, cwd=main)
    cluster.run_command("shelf", "delete", "admin/2")


def save_rules(cluster: Cluster) -> None:
    for command in (
        "group add vendors kim",
        "access grant vendors --write game",
        "access deny vendors game/main/art",
        "policy set game/dash --message-pattern merge --size-max 1MiB",
    ):
        cluster.run_command(*command.split())


def wait_for_parity(cluster: Cluster) -> None:
    """Wait until every node's parity covers all that is stored now."""
    cluster.run_command("cluster", "status", "--wait", str(START_TIMEOUT_S))
    start_s = time.monotonic()
    while (elapsed_s := time.monotonic() - start_s) < START_TIMEOUT_S:
        nodes = cluster.run_command("cluster", "status")["nodes"]
        if all(node["status"]["parity_lag_ms"] < elapsed_s * 1000 for node in nodes):
            return
        time.sleep(0.5)
    raise TimeoutError(f"the parity is incomplete after timeout_s={START_TIMEOUT_S}")


def create_fixture(binary: str, output_directory: Path) -> None:
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as name:
        directory, dash, backup = Path(name), Path(name, "dash"), str(output_directory / "backup")
        with run_cluster(binary, directory, nodes_per_site=NODES_PER_SITE) as cluster:
            save_branches(cluster, directory / "main", dash)
            save_rules(cluster)
            # The workspace keeps an unsaved merge, rename and copy, and the mark of `edit`.
            for command in ("sync", "merge game/main", "mv art/5.bin art/moved.bin"):
                cluster.run_command(*command.split(), cwd=dash)
            for command in ("cp art/6.bin art/copy.bin", "edit art/7.bin"):
                cluster.run_command(*command.split(), cwd=dash)
            queries = [*QUERIES, f"ls game/main/art --at {datetime.now(UTC).isoformat()}"]
            replies: dict[str, Any] = {
                "queries": {query: cluster.run_command(*query.split()) for query in queries},
                "status": cluster.run_command("status", cwd=dash),
            }
            # The second command also removes the zeros that pad the logs.
            for command in ("create", "verify"):
                cluster.run_command("backup", command, backup)
            wait_for_parity(cluster)
        copy_node_data(directory, output_directory)
        shutil.make_archive(str(output_directory / "workspace"), "gztar", dash)
    text = json.dumps(replies, separators=(",", ":"))
    (output_directory / "replies.json").write_text(text + "\n")


if __name__ == "__main__":
    create_fixture(os.path.abspath(sys.argv[1]), Path(sys.argv[2]).absolute())
