"""Starts mounts and proxies of a private cluster, and maps a scenario's result to an exit status."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import traceback
from pathlib import Path

import deltastore
import harness

IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def run_scenario(scenario):
    """Exits with 0 if `scenario` returns True, 1 if it returns False, and 2 after an exception."""
    try:
        status = 0 if scenario() else 1
    except BaseException:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)


def create_client(cluster, site="a", token=None, url=None, **options):
    os.environ["DELTASTORE_CONFIG_DIR"] = str(cluster.root / "config")
    urls = url or cluster.get_environment(site)["DELTASTORE_URL"]
    return deltastore.Client(urls, token or cluster.token, **options)


def save_files(client, files):
    """Saves {path: bytes, or None for a deletion} as one change, and returns its number."""
    depot = next(iter(files)).split("/")[0]
    heads = {file.path: file.heads for file in client.list_files(depot, includes_deleted=True)}
    client.save_change(
        [
            deltastore.ChangeEntry(path, content, list(heads.get(path, ())))
            for path, content in files.items()
        ]
    )
    return client.get_change_number(depot)


class Mount:
    """One `deltastore mount` process. `document` is its first line of output."""

    def __init__(
        self, cluster, prefix, directory, *options, token=None, variables=None, wrapper=()
    ):
        self.cluster, self.directory = cluster, Path(directory)
        self.log_path = cluster.root / f"mount-{os.urandom(4).hex()}.log"
        with open(self.log_path, "wb") as log:
            self.process = subprocess.Popen(
                [
                    *wrapper,
                    harness.BINARY,
                    "--json",
                    "mount",
                    prefix,
                    str(directory),
                    *map(str, options),
                ],
                env={**cluster.get_environment(token=token), **(variables or {})},
                stdout=subprocess.PIPE,
                stderr=log,
            )
        self.document = json.loads(self.process.stdout.readline() or "{}")
        require("directory" in self.document, f"mount failed: {self.document} {self.read_log()}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        # MNT_FORCE aborts the FUSE connection, which ends every wait for it.
        subprocess.run(
            ["umount", "--force", "--lazy", "--no-canonicalize", self.directory],
            capture_output=True,
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(10)

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def update_tree(self, *options):
        return self.cluster.run_cli("mount", "--update", self.directory, *options)


class Proxy:
    def __init__(
        self, cluster, *options, name="proxy", upstream=None, token=None, port=0, variables=None
    ):
        self.directory, self.log_path = cluster.root / name, cluster.root / f"{name}.log"
        environment = {**cluster.get_environment(token=token), **(variables or {})}
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [
                    harness.BINARY,
                    "--json",
                    "proxy",
                    "--upstream",
                    upstream or environment["DELTASTORE_URL"],
                    "--dir",
                    self.directory,
                    "--listen",
                    f"127.0.0.1:{port}",
                    *map(str, options),
                ],
                env=environment,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        document = json.loads(self.process.stdout.readline() or "{}")
        require("url" in document, f"proxy failed: {document}")
        self.url = document["url"]
        self.name, self.cluster = name, cluster

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()
