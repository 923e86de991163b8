"""A mount has the files of `clone --change N`, whose paths may have 1,024 bytes.

Trigger: the tree has one file 450 directories deep (a path of 920 bytes), and a program walks the mount.
The mount process overflows a thread's stack and aborts, so every file gives ENOTCONN. A clone works.
In the control the file is 50 directories deep.
"""

import subprocess

import harness
from farms_support import IS_CONTROL, Mount, create_client, run_scenario, save_files

DEPTH = 50 if IS_CONTROL else 450
# A mount requests whole subtrees only after 16 listings.
DIRECTORY_COUNT = 20


def list_files(directory):
    command = ["find", ".", "-name", ".deltastore", "-prune", "-o", "-type", "f", "-print"]
    return sorted(
        subprocess.run(command, cwd=directory, capture_output=True, text=True).stdout.splitlines()
    )


def check_promise():
    with harness.Cluster(site_count=2) as cluster:
        files = {f"game/main/module{index}/main.c": b"code" for index in range(DIRECTORY_COUNT)}
        number = save_files(
            create_client(cluster), {**files, f"game/main/output/{'a/' * DEPTH}f": b"deep"}
        )
        expected = list_files(cluster.clone_workspace("game/main", "clone", "--change", number))
        with Mount(cluster, "game/main", cluster.root / "tree", "--change", number) as mount:
            for index in range(DIRECTORY_COUNT):
                list_files(mount.directory / f"module{index}")
            actual = list_files(mount.directory)
            has_ended = actual != expected and harness.wait_until(
                lambda: mount.process.poll() is not None, 10
            )
            print(f"expected: {len(expected)} files, and a running mount")
            print(
                f"actual: {len(actual)} files, {has_ended=}, status={mount.process.poll()}",
                mount.read_log(),
            )
            return actual == expected


run_scenario(check_promise)
