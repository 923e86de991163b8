"""Starts a private `deltastore dev` cluster, and calls it through HTTP and the CLI."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

BINARY = os.path.abspath(os.environ["DELTASTORE_BIN"])
SCRATCH_DIRECTORY = Path(tempfile.gettempdir())


def wait_until(predicate, timeout_s=60, interval_s=0.1):
    """Returns True once `predicate` is true, or False after `timeout_s`."""
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        try:
            if predicate():
                return True
        except (OSError, http.client.HTTPException, KeyError, ValueError):
            pass
        time.sleep(interval_s)
    return False


def create_clock_wrapper(offset_s):
    """Returns the command prefix that shifts a node's wall clock by `offset_s`.

    The program `faketime` forks, and fails if a killed process with its id has left a semaphore.
    """
    libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    assert libraries, "install the package faketime"
    variables = [f"LD_PRELOAD={libraries[0]}", f"FAKETIME={offset_s:+}"]
    return ["env", *variables, "FAKETIME_DONT_FAKE_MONOTONIC=1"]


def write_file(path, content):
    path = Path(path)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content if isinstance(content, bytes) else content.encode())


def read_tree(root):
    """Returns the content of each working file under `root`, by its relative path."""
    tree = {}
    for directory, subdirectories, names in os.walk(root):
        subdirectories[:] = [name for name in subdirectories if name not in (".deltastore", ".git")]
        for name in names:
            path = Path(directory, name)
            tree[str(path.relative_to(root))] = path.read_bytes()
    return tree


class Cluster:
    def __init__(self, *options, site_count=3, nodes_per_site=1):
        SCRATCH_DIRECTORY.mkdir(parents=True, exist_ok=True)
        self.root = Path(tempfile.mkdtemp(dir=SCRATCH_DIRECTORY))
        self.log = open(self.root / "nodes.log", "ab")
        command = [BINARY, "dev", "--dir", self.root / "cluster", "--sites", str(site_count)]
        command += ["--nodes-per-site", str(nodes_per_site), *options]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=self.log)
        manifest_path = self.root / "cluster/cluster.json"
        assert wait_until(lambda: json.loads(manifest_path.read_text())), (
            "the cluster did not start"
        )
        manifest = json.loads(manifest_path.read_text())
        self.token = manifest["token"]
        self.nodes = {node["name"]: node for node in manifest["nodes"]}
        self.restarted, self.mounts, self.local = {}, [], threading.local()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.restarted.values():
            process.kill()
            process.wait()
        self.process.terminate()
        self.process.wait()
        for line in (self.root / "nodes.log").read_text(errors="replace").splitlines():
            if "panick" in line:
                print("PANIC:", line[:300])
        for mount in self.mounts:
            subprocess.run(["umount", mount])
        shutil.rmtree(self.root, ignore_errors=True)

    def send_request(
        self, method, path, body=None, node="a1", token=None, headers=None, timeout_s=120
    ):
        """Returns (status, body); a JSON body is parsed."""
        headers = {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
        if isinstance(body, dict):
            body = json.dumps(body).encode()
            headers["Content-Type"] = "application/json"
        connections = self.local.__dict__.setdefault("connections", {})
        key = (node, self.nodes[node]["pid"])
        connection, last_use_time = connections.pop(key, (None, 0))
        if time.time() - last_use_time > 60:
            address = urllib.parse.urlparse(self.nodes[node]["url"]).netloc
            connection = http.client.HTTPConnection(address, timeout=timeout_s)
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        content = response.read()
        self.local.headers = response.headers
        if response.status < 400:
            connections[key] = (connection, time.time())
        is_json = "application/json" in response.headers.get("Content-Type", "") and content
        return response.status, json.loads(content) if is_json else content

    def create_token(self, user, **rights):
        return self.send_request("POST", "/v1/tokens", {"user": user, **rights})[1]["token"]

    def get_environment(self, site="a", token=None):
        urls = ",".join(node["url"] for node in self.nodes.values() if node["site"] == site)
        return {
            **os.environ,
            "DELTASTORE_URL": urls,
            "DELTASTORE_TOKEN": token or self.token,
            "DELTASTORE_CONFIG_DIR": str(self.root / "config"),
            # A scenario's users share a directory, and must each read from the cluster.
            "DELTASTORE_CACHE_BYTES": "0",
            "TMPDIR": str(self.root),
        }

    def run_cli(self, *arguments, cwd=None, site="a", token=None, wrapper=(), timeout_s=600):
        return subprocess.run(
            [*wrapper, BINARY, *map(str, arguments)],
            cwd=cwd or self.root,
            text=True,
            env=self.get_environment(site, token),
            capture_output=True,
            timeout=timeout_s,
        )

    def start_cli(self, *arguments, cwd=None, site="a"):
        return subprocess.Popen(
            [BINARY, *map(str, arguments)],
            cwd=cwd or self.root,
            text=True,
            env=self.get_environment(site),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def clone_workspace(self, prefix, name, *options, **keywords):
        result = self.run_cli("clone", prefix, name, *options, **keywords)
        assert result.returncode in (0, 3), result.stderr
        return self.root / name

    def get_status(self, node):
        return self.send_request("GET", "/v1/status", node=node, timeout_s=20)[1]

    def wait_for_convergence(self, timeout_s=60):
        def is_converged():
            statuses = [self.get_status(name) for name in self.nodes]
            return all(
                status["state"] == "ready"
                and status["pending_replication"] == 0
                and status["erased_count"] == status["purged_count"]
                for status in statuses
            )

        return wait_until(is_converged, timeout_s, 0.02)

    def send_signal(self, node, signal_number):
        pid = self.nodes[node]["pid"]
        os.kill(pid, signal_number)

        def has_stopped():
            paths = Path(f"/proc/{pid}/task").glob("*/stat")
            return all(path.read_text().rpartition(") ")[2][0] == "T" for path in paths)

        # Until each thread has taken the signal, the node can still answer a request.
        if signal_number == signal.SIGSTOP:
            assert wait_until(has_stopped, 20, 0.001), f"node={node} did not stop"

    def stop_node(self, node, signal_number=signal.SIGKILL):
        self.send_signal(node, signal_number)
        if node in self.restarted:
            self.restarted.pop(node).wait()
        else:
            wait_until(lambda: not os.path.exists(f"/proc/{self.nodes[node]['pid']}"), 20, 0.01)

    def start_node(self, node, wrapper=()):
        environment = {**os.environ, "DELTASTORE_LOG": "warn"}
        process = subprocess.Popen(
            [*wrapper, *self.nodes[node]["command"]], stderr=self.log, env=environment
        )
        self.restarted[node], self.nodes[node]["pid"] = process, process.pid

    def mount_tmpfs(self, path, size):
        Path(path).mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        self.mounts.append(path)
