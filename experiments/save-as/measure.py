"""Measures Save As, copies and moves on a local cluster of three sites.

See journal/decisions/save-as.md.

    measure.py BINARY bytes ASSETS    bytes of one edit: in place, as Save As and with a move
    measure.py BINARY times ASSETS    the seconds of the same saves
    measure.py BINARY edits ASSETS    full copies / stored bytes of all edits, by extension
    measure.py BINARY copy            a copy of a directory of 5,000 files
    measure.py BINARY unrelated       20,000 new files in a workspace of 300,000
    measure.py BINARY history GIT_DIR [COMMIT_COUNT]    each commit as one save

ASSETS has a directory for each file, with its versions as 0000, 0001 and so on.
"""

import json
import os
import random
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any


class CountingProxy:
    def __init__(self, url: str) -> None:
        self.port = int(url.rsplit(":", 1)[1])
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.lengths: list[int] = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            pair = [self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))]
            for ends in (pair, pair[::-1]):
                threading.Thread(target=self.copy_bytes, args=ends, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        try:
            while chunk := source.recv(1 << 20):
                self.lengths.append(len(chunk))
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass


class Cluster:
    def __init__(self, binary: str, directory: Path, wan_rtt_ms: int) -> None:
        self.binary, self.directory = binary, directory
        options = ["--nodes-per-site", "1", "--wan-rtt-ms", str(wan_rtt_ms)]
        options += ["--wan-mbit-s", "1000" if wan_rtt_ms else "0", "--dir", str(directory / "c")]
        options += ["--set", "settings.recompresses=false"]
        quiet = subprocess.DEVNULL
        self.process = subprocess.Popen([binary, "dev", *options], stdout=quiet, stderr=quiet)
        while not (directory / "c/cluster.json").exists():
            assert self.process.poll() is None, "the cluster has not started"
            time.sleep(0.1)
        description = json.loads((directory / "c/cluster.json").read_text())
        self.token = description["token"]
        self.urls = [node["url"] for node in description["nodes"]]

    def run_command(self, root: Path, url: str, *arguments: str) -> Any:
        root.mkdir(exist_ok=True)
        variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": self.token}
        variables["DELTASTORE_DISCOVER_NODES"] = "false"
        result = subprocess.run(
            [self.binary, *arguments, "--json"],
            check=False,
            cwd=root,
            env=os.environ | variables,
            capture_output=True,
        )
        assert result.returncode == 0, (arguments, result.stdout[-500:], result.stderr)
        return json.loads(result.stdout)

    def get_json(self, url: str) -> Any:
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        return json.load(urllib.request.urlopen(request))

    def count_bytes(self) -> list[int]:
        """Returns the stored bytes of one site and the WAN bytes, once the sites agree."""
        while True:
            statuses = [self.get_json(f"{url}/v1/status") for url in self.urls]
            if len({status["logical_bytes"] for status in statuses}) == 1:
                stored_bytes = max(status["content_bytes"] for status in statuses)
                return [stored_bytes, sum(status["wan_bytes_sent"] for status in statuses)]
            time.sleep(0.05)


def measure_edits(cluster: Cluster, assets: Path, counts_bytes: bool) -> None:
    proxies = [CountingProxy(url) for url in cluster.urls[:2]]
    urls = [proxy.url for proxy in proxies] if counts_bytes else cluster.urls
    print("stored, WAN, save and sync bytes" if counts_bytes else "seconds of the save")
    totals: dict[str, list[list[float]]] = {}
    for index, first in enumerate(sorted(assets.glob("**/0000"))):
        name, line = first.parent.name, ""
        for mode, new_path in [
            ("edit", f"v1_{name}"),
            ("save-as", f"v2_{name}"),
            ("move", f"b/v1_{name}"),
        ]:
            author, reader = (cluster.directory / user for user in ("author", "reader"))
            for root, url in zip((author, reader), urls, strict=False):
                cluster.run_command(root, url, "clone", f"{mode}{index}", ".")
            shutil.copy(first, author / f"v1_{name}")
            cluster.run_command(author, urls[0], "save", "-m", "first")
            cluster.count_bytes()
            cluster.run_command(reader, urls[1], "sync")
            if mode == "move":
                (author / f"v1_{name}").unlink()
                (author / "b").mkdir()
            shutil.copy(first.with_name("0001"), author / new_path)
            time.sleep(0.5)
            before = cluster.count_bytes() + [sum(proxy.lengths) for proxy in proxies]
            start_time = time.monotonic()
            cluster.run_command(author, urls[0], "save", "-m", "second")
            values: list[float] = [round(time.monotonic() - start_time, 3)]
            after = cluster.count_bytes()
            cluster.run_command(reader, urls[1], "sync")
            assert (reader / new_path).read_bytes() == first.with_name("0001").read_bytes()
            after += [sum(proxy.lengths) for proxy in proxies]
            if counts_bytes:
                values = [end - start for start, end in zip(before, after, strict=True)]
            totals.setdefault(mode, []).append(values)
            line += f" {mode}={values}"
            for root in (author, reader):
                shutil.rmtree(root)
        print(name + line, flush=True)
    print(
        {mode: [round(sum(c), 3) for c in zip(*rows, strict=True)] for mode, rows in totals.items()}
    )


def measure_histories(cluster: Cluster, assets: Path) -> None:
    root, url = cluster.directory / "author", cluster.urls[0]
    edit_counts, full_bytes, stored_bytes = Counter[str](), Counter[str](), Counter[str]()
    for index, first in enumerate(sorted(assets.glob("**/0000"))):
        path, extension = f"game/{index}{first.parent.suffix}", first.parent.suffix.lower()
        head = cluster.run_command(root, url, "put", str(first), path)
        start_bytes = cluster.count_bytes()[0]
        edits = sorted(first.parent.iterdir())[1:]
        for edit in edits:
            head = cluster.run_command(root, url, "put", str(edit), path, "--parent", head["id"])
        edit_bytes = cluster.count_bytes()[0] - start_bytes
        for name in ("all", extension):
            edit_counts[name] += len(edits)
            full_bytes[name] += sum(edit.stat().st_size for edit in edits)
            stored_bytes[name] += edit_bytes
    for name, size in full_bytes.most_common():
        ratio = size / stored_bytes[name]
        print(f"{name}: {edit_counts[name]} edits, {size} / {stored_bytes[name]} = {ratio:.2f}")


def write_files(directory: Path, count: int, size_range: tuple[int, int]) -> None:
    for index in range(count):
        path = directory / f"set{index // 100:04}" / f"asset_{index:06}.uasset"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(random.randint(*size_range)))


def measure_copy(cluster: Cluster) -> None:
    proxies = [CountingProxy(url) for url in cluster.urls[:2]]
    author, reader = (cluster.directory / user for user in ("author", "reader"))
    cluster.run_command(author, proxies[0].url, "clone", "game", ".")
    write_files(author / "first", 5000, (100, 100_000))
    cluster.run_command(author, proxies[0].url, "save", "-m", "first")
    cluster.count_bytes()
    cluster.run_command(reader, proxies[1].url, "clone", "game", ".")
    before = cluster.count_bytes() + [sum(proxy.lengths) for proxy in proxies]
    shutil.copytree(author / "first", author / "second")
    cluster.run_command(author, proxies[0].url, "save", "-m", "second")
    time.sleep(3)
    cluster.run_command(reader, proxies[1].url, "sync")
    assert subprocess.call(["diff", "-r", author / "first", reader / "second"]) == 0
    after = cluster.count_bytes() + [sum(proxy.lengths) for proxy in proxies]
    print("stored, WAN, save and sync bytes", [b - a for a, b in zip(before, after, strict=True)])


def measure_unrelated(cluster: Cluster) -> None:
    """All files have one type and similar names and sizes, so each has candidates."""
    root, url, durations = cluster.directory / "author", cluster.urls[0], []
    cluster.run_command(root, url, "clone", "game", ".")
    write_files(root / "old", 300_000, (4096, 6000))
    cluster.run_command(root, url, "save", "-m", "first")
    for index in range(4):
        write_files(root / f"new{index}", 20_000, (4096, 16_000))
        cluster.count_bytes()
        time.sleep(3)
        start_time = time.monotonic()
        cluster.run_command(root, url, "save", "-m", "second")
        durations.append(round(time.monotonic() - start_time, 3))
    print(durations, f"median {statistics.median(durations)} s")


def classify_storage(cluster: Cluster, quoted_path: str) -> str:
    """A wrong guess is a file that took another's storage key, and is stored whole."""
    head = cluster.get_json(f"{cluster.urls[0]}/v1/versions/{quoted_path}")
    contents = cluster.get_json(f"{cluster.urls[0]}/v1/inspect/{quoted_path}")["holders"][0][
        "contents"
    ]
    [own] = [content for content in contents if content["hash"] == head["hash"]]
    if own is contents[0] or head["parents"]:
        return "first of its key, or recreated"
    return "delta" if own["base"] else "wrong guess"


def measure_history(cluster: Cluster, git_directory: str, commit_count: int) -> None:
    root, url = cluster.directory / "author", cluster.urls[0]
    cluster.run_command(root, url, "clone", "game", ".")
    git = ["git", "--git-dir", git_directory, "--work-tree", str(root)]
    variables = os.environ | {"GIT_INDEX_FILE": str(cluster.directory / "index")}

    def run_git(*arguments: str) -> str:
        # A partial clone may lack the largest files, and then a command does a part of its work.
        return subprocess.run(
            [*git, *arguments], env=variables, text=True, check=False, stdout=subprocess.PIPE
        ).stdout

    commits = run_git("rev-list", "--first-parent", "--reverse", "HEAD").split()[:commit_count]
    added_count, renames, git_renames, outcomes = 0, set(), set(), Counter[str]()
    for previous, commit in zip([None, *commits], commits, strict=False):
        run_git("read-tree", "--reset", "-u", commit)
        options = ["--allow-mass-deletion", "--trust-parents", "--force"]
        for file in cluster.run_command(root, url, "save", "-m", commit, *options)["files"]:
            added_count += file["kind"] == "added"
            if file.get("copied_from"):
                renames.add((commit, file["copied_from"].removeprefix("game/"), file["path"]))
            elif file["kind"] == "added":
                outcomes[classify_storage(cluster, urllib.parse.quote(f"game/{file['path']}"))] += 1
        if previous:
            options = ["-z", "-M", "-l0", "--name-status", "--diff-filter=R"]
            fields = run_git("diff", *options, previous, commit).split("\0")
            git_renames |= {
                (commit, *pair) for pair in zip(fields[1::3], fields[2::3], strict=True)
            }
    stored_bytes, wan_bytes = cluster.count_bytes()
    print(
        f"{len(commits)} commits, {added_count} new files: stored {stored_bytes}, WAN {wan_bytes}"
    )
    print(f"other new files: {dict(outcomes)}")
    print(f"renames: {len(renames)}, git's {len(git_renames)}, both {len(renames & git_renames)}")
    if report_path := os.environ.get("RENAMES_FILE"):
        Path(report_path).write_text(json.dumps([sorted(renames), sorted(git_renames)]))


def main() -> None:
    binary, mode, *arguments = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        wan_rtt_ms = 80 if mode in ("times", "unrelated") else 0
        cluster = Cluster(os.path.abspath(binary), Path(directory), wan_rtt_ms)
        try:
            if mode in ("bytes", "times"):
                measure_edits(cluster, Path(arguments[0]), mode == "bytes")
            elif mode == "edits":
                measure_histories(cluster, Path(arguments[0]))
            elif mode == "history":
                measure_history(cluster, arguments[0], int([*arguments, 10**6][1]))
            else:
                {"copy": measure_copy, "unrelated": measure_unrelated}[mode](cluster)
        finally:
            cluster.process.terminate()
            cluster.process.wait()


if __name__ == "__main__":
    main()
