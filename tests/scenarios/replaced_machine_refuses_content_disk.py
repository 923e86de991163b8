"""After a restore and a purge, a node that is installed again refuses its intact content disks.

--control: `cluster refresh` precedes the installation.
"""

import json
import os
import shutil

from known_support import IS_CONTROL, Deployment, run_reproduction


def find_faults():
    cluster = Deployment({"a": 2, "b": 1})

    def empty_content_disk(name):
        disk = cluster.root / f"disk-{name}"
        shutil.rmtree(disk, ignore_errors=True)
        disk.mkdir()
        (disk / "deltastore.label").touch()
        return disk

    for name in cluster.nodes:
        config = cluster.directory / name / "node.toml"
        lines = [
            line
            for line in config.read_text().splitlines(True)
            if not line.startswith("content_dir")
        ]
        config.write_text(
            f'content_directories = ["{empty_content_disk(name)}"]\n' + "".join(lines)
        )
        cluster.install_node(name)
    with cluster:
        for index in range(8):
            cluster.save_file("a1", f"game/{index}", os.urandom(100000))
        cluster.run_setup("a1", "backup", "create", "backup")
        for name in cluster.nodes:
            cluster.stop_node(name)
            cluster.erase_disk(name)
            empty_content_disk(name)
        for name in cluster.nodes:
            cluster.start_node(name)
        cluster.require_convergence()
        cluster.run_setup("a1", "backup", "restore", "backup")
        digest = json.loads(cluster.run_setup("a1", "--json", "purge", "game/0").stdout)["digest"]
        cluster.run_setup("a1", "purge", "game/0", "--digest", digest, "--yes", "-m", "leak")
        cluster.run_setup("a1", "cluster", "status", "--wait", "60")
        cluster.stop_node("a2")
        cluster.erase_disk("a2")
        if IS_CONTROL:
            cluster.run_setup("b1", "cluster", "refresh", "--dir", "cluster")
        cluster.install_node("a2")
        cluster.start_node("a2")
        if cluster.run_logged("b1", "cluster", "status", "--wait", "60").returncode:
            yield "the node does not recover"


run_reproduction(find_faults)
