"""Writes the data directories that every later release must open, and runs a cluster on them.

Usage, once for each new format version: python tests/format/fixture.py BINARY DIRECTORY
A DIRECTORY named tag-race* gets the history of save_tag_race instead. One named backup* gets a
backup of the data of version-4. release_fixture.py has the features of later releases.
"""

import gzip
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from random import Random
from typing import Any

START_TIMEOUT_S = 90
PATHS = ("game/level.bin", "game/notes.txt", "game/renamed.txt")
COMPRESSED_PATHS = ("art/scene.gz", "art/scene.zst")
TEXTURE_PATH = "art/wall.raw"
SAVE_AS_PATHS = ("maps/castle.bin", "maps/castle_v2.bin")
PURGED_PATH = "keys/config"
ORIGIN_PATHS = ("rigs/main/a", "rigs/main/b", "rigs/main/c", "rigs/next/b")
PURGED_INDEXES = (0, 2)
PURGED_SECRET = Random(4).randbytes(200)


@dataclass
class Cluster:
    binary: str
    directory: Path
    manifest: dict[str, Any]

    def run_command(self, *arguments: str, site_index: int = 0, cwd: Path | None = None) -> Any:
        """Run the CLI with --json. Exit status 3, a second head, is not a failure."""
        environment = os.environ | {
            "DELTASTORE_URL": self.manifest["nodes"][site_index]["url"],
            "DELTASTORE_TOKEN": self.manifest["token"],
            "DELTASTORE_CONFIG_DIR": str(self.directory / "config"),
            "DELTASTORE_CACHE_BYTES": "0",
        }
        command = [self.binary, *arguments, "--json"]
        result = subprocess.run(command, env=environment, cwd=cwd, capture_output=True, check=False)
        if result.returncode not in (0, 3):
            raise RuntimeError(f"{command} failed: {result.stdout!r} {result.stderr!r}")
        return json.loads(result.stdout)

    def post_json(self, target: str, body: Any) -> Any:
        headers = {"Authorization": f"Bearer {self.manifest['token']}"}
        url = self.manifest["nodes"][0]["url"] + target
        request = urllib.request.Request(url, json.dumps(body).encode(), headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return json.load(reply)

    def save_file(self, path: str, content: bytes, *parents: str) -> str:
        source = self.directory / "source"
        source.write_bytes(content)
        options = [f"--parent={parent}" for parent in parents]
        return str(self.run_command("put", str(source), path, "-m", "édit", *options)["id"])


@contextmanager
def run_cluster(
    binary: str, directory: Path, *options: str, nodes_per_site: int = 1
) -> Iterator[Cluster]:
    """Run two sites on the data in directory, and stop them gracefully."""
    manifest_path = directory / "cluster.json"
    manifest_path.unlink(missing_ok=True)
    command = [
        binary,
        "dev",
        "--dir",
        str(directory),
        "--sites=2",
        f"--nodes-per-site={nodes_per_site}",
    ]
    with subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL) as process:
        try:
            deadline_s = time.monotonic() + START_TIMEOUT_S
            while not manifest_path.exists():
                if process.poll() is not None or time.monotonic() > deadline_s:
                    raise RuntimeError(f"{command} did not start")
                time.sleep(0.05)
            yield Cluster(binary, directory, json.loads(manifest_path.read_text()))
        finally:
            process.terminate()


def save_history(cluster: Cluster) -> None:
    """Save a chain that reaches depth 16, a merge, a tag and a rename."""
    rng = Random(1)
    content = bytearray(rng.randbytes(16_000) + b"wall " * 4000)
    parents: list[str] = []
    for _ in range(200):
        offset = rng.randrange(len(content))
        content[offset : offset + rng.randrange(40)] = rng.randbytes(40)
        parents = [cluster.save_file(PATHS[0], bytes(content), *parents)]
    root = cluster.save_file(PATHS[1], b"root\n")
    heads = [cluster.save_file(PATHS[1], text, root) for text in (b"left\n", b"right\n")]
    cluster.save_file(PATHS[1], b"merged\n", *heads)
    workspace = cluster.directory / "workspace"
    cluster.run_command("clone", "game", str(workspace))
    cluster.run_command("tag", "create", "build-1", cwd=workspace)
    cluster.run_command("mv", "notes.txt", "renamed.txt", cwd=workspace)
    cluster.run_command("save", "-m", "rename", cwd=workspace)


def save_assets(cluster: Cluster) -> None:
    """Save token chains of both compressed formats and a chain of filtered frames, and lock one."""
    rng = Random(2)
    lines = [b"vertex %d\n" % rng.randrange(10**6) for _ in range(12_000)]
    channels = [accumulate(rng.choices((-1, 0, 1), k=1 << 15)) for _ in range(4)]
    pixels = bytes(value % 256 for pixel in zip(*channels, strict=True) for value in pixel)
    parents: dict[str, list[str]] = {path: [] for path in (*COMPRESSED_PATHS, TEXTURE_PATH)}
    for index in range(4):
        lines.insert(100, b"edit %d\n" % index)
        text = b"".join(lines)
        texture = bytes((value + index) % 256 for value in pixels) + bytes(5 << 20)
        contents = (gzip.compress(text), subprocess.check_output(["zstd"], input=text), texture)
        for path, content in zip(parents, contents, strict=True):
            parents[path] = [cluster.save_file(path, content, *parents[path])]
    cluster.run_command("clone", "art", str(cluster.directory / "art"))
    cluster.run_command("lock", "wall.raw", cwd=cluster.directory / "art")


def save_as_new_file(cluster: Cluster) -> None:
    """Save a file, and then an edit of it under another name, which is stored against it."""
    workspace = cluster.directory / "maps"
    workspace.mkdir()
    cluster.run_command("init", "maps", cwd=workspace)
    content = Random(5).randbytes(70_000)
    for path in SAVE_AS_PATHS:
        content += path.encode()
        (cluster.directory / path).write_bytes(content)
        cluster.run_command("save", "-m", "save as", cwd=workspace)


def save_purge(cluster: Cluster) -> None:
    """Purge the snapshot and a middle link of a chain, and wait until both sites have erased them."""
    rng = Random(3)
    content = rng.randbytes(5000)
    ids: list[str] = []
    for index in range(5):
        secret = PURGED_SECRET if index in PURGED_INDEXES else b""
        content += rng.randbytes(20)
        ids.append(cluster.save_file(PURGED_PATH, secret + content, *ids[-1:]))
    options = [f"--version={ids[index]}" for index in PURGED_INDEXES]
    cluster.run_command("purge", PURGED_PATH, *options, "-m", "leaked key", "--yes")
    cluster.run_command("cluster", "status", "--wait", str(START_TIMEOUT_S))


def save_origins(cluster: Cluster) -> None:
    """Save a version of each origin, and force the last past a lock."""
    a, b, c, merged = ORIGIN_PATHS

    def save_entries(*entries: dict[str, Any], query: str = "") -> str:
        reply = cluster.post_json(f"/v1/changes{query}", {"entries": entries})
        return str(reply["versions"][-1]["id"])

    def create_entry(path: str, origin: str, source: tuple[str, str], *parents: str) -> Any:
        version = {"path": source[0], "id": source[1]}
        content = {"base": {"version": version}} if origin in ("new", "edit") else {"copy": version}
        return {"path": path, "origin": origin, "source": content, "parents": parents}

    first = cluster.save_file(a, b"rig")
    root = save_entries(create_entry(a, "new", (a, first), first))
    edit = save_entries(create_entry(a, "edit", (a, root), root))
    deletion = {"path": a, "parents": [edit], "source": "deletion"}
    renamed = save_entries(deletion, create_entry(b, "rename", (a, edit)))
    save_entries(create_entry(c, "copy", (b, renamed)))
    save_entries(create_entry(merged, "merge", (b, renamed)))
    cluster.run_command("clone", "rigs", str(cluster.directory / "rigs"))
    cluster.run_command("lock", "main/b", cwd=cluster.directory / "rigs")
    save_entries(
        create_entry(b, "restore", (a, root), renamed), query="?force=true&workspace=other"
    )


def read_decisions(cluster: Cluster) -> list[Any]:
    """Return what the depot log has decided about the files of save_assets."""
    return [cluster.run_command(command, "art")[command] for command in ("changes", "locks")]


def read_logs(cluster: Cluster, site_index: int, paths: Iterable[str]) -> dict[str, Any]:
    """Return the versions of each of paths by id."""
    logs = {path: cluster.run_command("log", path, site_index=site_index) for path in paths}
    return {path: {entry["id"]: entry for entry in log["versions"]} for path, log in logs.items()}


def save_tag_race(cluster: Cluster) -> None:
    """Give the name `raced` two manifests, as only a release without change numbers can."""
    for index in range(2):
        cluster.save_file(f"game/{index}/file", b"content")
    with ThreadPoolExecutor() as pool:
        for index in range(2):
            arguments = ("tag", "create", "raced", "--prefix", f"game/{index}")
            pool.submit(cluster.run_command, *arguments, site_index=index)


def copy_node_data(directory: Path, output_directory: Path) -> None:
    # A fixture runs under new keys.
    ignore = shutil.ignore_patterns("*.owner", "reserved-space", "spare-*")
    for data in directory.glob("*/data"):
        shutil.copytree(data, output_directory / data.parent.name, ignore=ignore)


def install_fixture(binary: str, fixture: Path, directory: Path) -> None:
    """Create a stopped cluster in directory that has the data of fixture."""
    with run_cluster(binary, directory, nodes_per_site=len(list(fixture.glob("a?")))):
        pass  # Creates the keys and the configuration.
    for data in list(directory.glob("*/data")):
        shutil.rmtree(data)
        shutil.copytree(fixture / data.parent.name, data)


def create_backup_fixture(binary: str, output_directory: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        install_fixture(binary, Path(__file__).parent / "version-4", Path(name))
        with run_cluster(binary, Path(name)) as cluster:
            # The second command also removes the zeros that pad the logs.
            for command in ("create", "verify"):
                cluster.run_command("backup", command, str(output_directory))


def create_fixture(binary: str, output_directory: Path) -> None:
    if output_directory.name.startswith("backup"):
        return create_backup_fixture(binary, output_directory)
    is_tag_race = output_directory.name.startswith("tag-race")
    options = ("--wan-rtt-ms", "500") if is_tag_race else ()
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as name:
        with run_cluster(binary, Path(name), *options) as cluster:
            if is_tag_race:
                save_tag_race(cluster)
            else:
                save_history(cluster)
                save_assets(cluster)
                save_as_new_file(cluster)
                save_origins(cluster)
                save_purge(cluster)
                paths = (*PATHS, *COMPRESSED_PATHS, TEXTURE_PATH, *SAVE_AS_PATHS, PURGED_PATH)
                logs = read_logs(cluster, 0, (*paths, *ORIGIN_PATHS))
                for stem, value in (("versions", logs), ("decisions", read_decisions(cluster))):
                    text = json.dumps(value, separators=(",", ":"))
                    (output_directory / f"{stem}.json").write_text(text + "\n")
        copy_node_data(Path(name), output_directory)


if __name__ == "__main__":
    create_fixture(os.path.abspath(sys.argv[1]), Path(sys.argv[2]))
