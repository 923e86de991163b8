"""Users with their own token, configuration and workspace, and an outage of the other sites."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import textwrap
import traceback
from pathlib import Path

import harness

IS_CONTROL = "--control" in sys.argv
DEPOT = "game"


def run_reproduction(check_promise):
    """Exits with 0 if `check_promise(cluster)` is true, with 1 if it is false, and with 2 if it raises."""
    try:
        with harness.Cluster() as cluster:
            is_kept = check_promise(cluster)
    except BaseException:
        traceback.print_exc()
        sys.exit(2)
    print("the promise holds" if is_kept else "the promise is BROKEN")
    sys.exit(0 if is_kept else 1)


class User:
    def __init__(self, cluster, name, site="a", token=None):
        self.cluster, self.name, self.root = cluster, name, cluster.root / name
        self.home = cluster.root / f"home-{name}"
        self.root.mkdir()
        (self.home / "tmp").mkdir(parents=True)
        self.token = token or cluster.create_token(name, write=[""])
        self.environment = {
            **cluster.get_environment(site, self.token),
            "HOME": str(self.home),
            "XDG_CACHE_HOME": str(self.home / "cache"),
            "DELTASTORE_CONFIG_DIR": str(self.home / "config"),
            "TMPDIR": str(self.home / "tmp"),
        }

    def run_cli(self, *arguments, statuses=(0,), wrapper=(), is_quiet=False, binary=harness.BINARY):
        """Fails unless the exit status is in `statuses`; `None` accepts any."""
        result = subprocess.run(
            [*wrapper, binary, *map(str, arguments)],
            cwd=self.root,
            text=True,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=150,
        )
        if not is_quiet:
            print(
                f"[{self.name}] deltastore {' '.join(map(str, arguments))} -> {result.returncode}"
            )
            print(
                textwrap.indent((result.stdout + result.stderr)[:2000], "    "), end="", flush=True
            )
        assert statuses is None or result.returncode in statuses, (arguments, result)
        return result

    def get_json(self, *arguments, statuses=(0, 3)):
        return json.loads(
            self.run_cli("--json", *arguments, statuses=statuses, is_quiet=True).stdout
        )

    def wait_for_sites(self):
        assert self.cluster.wait_for_convergence(), "the sites did not converge"

    def list_heads(self, path, prefix=DEPOT):
        self.wait_for_sites()
        return self.get_json("heads", f"{prefix}/{path}")["heads"]

    def read_heads(self, path, prefix=DEPOT):
        """Returns the contents of the heads of `path` that are no deletions."""
        heads = [head for head in self.list_heads(path, prefix) if not head.get("deleted")]
        return [
            self.cluster.send_request("GET", f"/v1/files/{prefix}/{path}?version={head['id']}")[1]
            for head in heads
        ]

    def write_file(self, path, content):
        harness.write_file(self.root / path, content)

    def read_file(self, path):
        return (self.root / path).read_bytes() if (self.root / path).is_file() else None

    def save_files(self, files, message="Edit files", statuses=(0,)):
        """Writes `files`, {path: content}, and saves the workspace."""
        for path, content in files.items():
            self.write_file(path, content)
        result = self.run_cli("save", "-m", message, statuses=statuses)
        self.wait_for_sites()
        return result

    def create_project(self, files, prefix=DEPOT):
        self.run_cli("init", prefix, is_quiet=True)
        self.save_files(files, "Add the project")

    def sync_files(self, *arguments, statuses=(0,)):
        self.wait_for_sites()
        return self.run_cli("sync", *arguments, statuses=statuses)

    def clone_prefix(self, *options, prefix=DEPOT, statuses=(0,)):
        self.wait_for_sites()
        return self.run_cli("clone", prefix, ".", *options, statuses=statuses)

    def wait_for_change(self, message):
        """Waits until a change with `message` has a number."""
        assert harness.wait_until(
            lambda: message in self.run_cli("changes", DEPOT, statuses=None, is_quiet=True).stdout
        )
        self.wait_for_sites()


def create_admin(cluster):
    return User(cluster, "admin", token=cluster.token)


@contextlib.contextmanager
def pause_other_sites(cluster, is_enabled=True):
    """Pauses sites b and c, so that a save at site a exits with 4 and is stored after the block."""
    nodes = ("b1", "c1") if is_enabled else ()
    assert cluster.wait_for_convergence(), "the sites did not converge"
    for node in nodes:
        cluster.send_signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            cluster.send_signal(node, signal.SIGCONT)


def list_entries(root):
    """Returns {relative path: content, or None for a directory} under `root`."""
    entries = {}
    for directory, subdirectories, names in os.walk(root):
        subdirectories[:] = [name for name in subdirectories if name != ".deltastore"]
        entries |= {str(Path(directory, name).relative_to(root)): None for name in subdirectories}
        entries |= {
            str(Path(directory, name).relative_to(root)): Path(directory, name).read_bytes()
            for name in names
        }
    return entries
