"""Build machines that read projects through mounts, clones and a proxy, all of which get killed."""

import errno
import os
import random
import re
import shutil
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from commands import Commands
from history import PROXY_SUFFIX, SMALL_DEPOT
from load import Load
from local_cluster import wait_until
from project_model import Tree, hash_files, summarize_tree
from project_users import Developer, StepAborted, read_directory, repeat_command, repeat_request
from purges import RECONNECTION_S, scan_directories
from recorder import Json, Node, build_target, hash_content

SWEEP_INTERVAL_S = 5
SWEEP_TIMEOUT_S = 60
# The errors of a read while the mount's process dies.
KILLED_MOUNT_ERRORS = {errno.ENOTCONN, errno.ECONNABORTED}


class Proxy:
    """A `deltastore proxy` of the recorder's site. It uses TLS if it gets a node's directory."""

    def __init__(self, commands: Commands, directory: Path, key_directory: Path | None) -> None:
        self.commands, self.directory = commands, directory
        self.reservation = socket.socket()
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{self.reservation.getsockname()[1]}"
        url = f"{'https' if key_directory else 'http'}://{address}"
        self.node = Node(commands.site + PROXY_SUFFIX, commands.site, url)
        self.arguments = ["proxy", "--upstream", commands.environment["DELTASTORE_URL"]]
        self.arguments += ["--dir", str(directory), "--listen", address, "--warm", SMALL_DEPOT]
        self.arguments += ["--cache-size", "200MiB", "--sweep-interval-s", str(SWEEP_INTERVAL_S)]
        if key_directory:
            self.arguments += ["--certificate-file", str(key_directory.resolve() / "node.pem")]
            self.arguments += ["--key-file", str(key_directory.resolve() / "node.key")]
        directory.mkdir(parents=True, exist_ok=True)
        self.process = commands.start_command(directory.parent, *self.arguments)

    def stop_process(self) -> None:
        self.process.kill()
        event = {"kind": "farm_exit", "name": "proxy", "exit_status": self.process.wait()}
        self.commands.recorder.write_event(event)

    def restart_process(self) -> None:
        """Kills the proxy, and damages some files of its cache."""
        start = time.time()
        self.stop_process()
        files = [f for f in self.directory.rglob("*") if f.is_file() and f.stat().st_size]
        for file in random.sample(files, min(len(files), random.choice([0, 20]))):
            content = bytearray(file.read_bytes())
            content[random.randrange(len(content))] ^= 1
            file.write_bytes(content)
        self.process = self.commands.start_command(self.directory.parent, *self.arguments)
        time.sleep(2)
        fault = {"kind": "proxy_outage", "nodes": [self.node.name], "start": start}
        self.commands.recorder.write_event(fault | {"end": time.time()})

    def get_sweep_time(self) -> float:
        metrics = self.commands.recorder.send_request(self.node, "GET", "/metrics").body
        match = re.search(rb"^deltastore_proxy_sweep_time_seconds (\S+)", metrics, re.MULTILINE)
        return float(match[1]) if match else 0

    def wait_for_sweep(self, start: float) -> bool:
        return wait_until(lambda: self.get_sweep_time() > start, SWEEP_TIMEOUT_S)

    def scan_cache(self) -> None:
        """Stops the proxy after a sweep that began after this call, and records its markers."""
        recorder, start = self.commands.recorder, time.time()
        for _ in range(2):
            if not self.wait_for_sweep(time.time()):
                recorder.write_event({"kind": "run_failure", "text": f"{self.node} does not sweep"})
        self.stop_process()
        # A node that was cut off may learn of a purge later.
        scan_directories(recorder, [self.directory], purged_before=start - RECONNECTION_S)

    def connect_commands(self, commands: Commands) -> Commands:
        return commands.override_environment(DELTASTORE_URL=self.node.url)


class ProxyLoad(Load):
    """Sends most requests through the proxy, whose replies must keep the promises of a node."""

    def __init__(self, load: Load, proxy: Proxy) -> None:
        super().__init__(load.recorder, load.deadline - time.time())
        self.proxy = proxy

    def choose_node(self, is_local: bool = True) -> Node:
        return self.proxy.node if random.random() < 0.8 else super().choose_node(is_local)


class Mount:
    def __init__(self, commands: Commands, root: Path) -> None:
        self.commands, self.root = commands, root
        self.process: subprocess.Popen[bytes] | None = None
        self.errors: set[int | None] = set()
        root.parent.mkdir(parents=True, exist_ok=True)

    def start_process(self, *arguments: str) -> bool:
        """Returns whether the tree is mounted. It replaces a killed mount."""
        self.process = self.commands.start_command(
            self.root.parent, "mount", arguments[0], self.root.name, *arguments[1:]
        )
        if self.process.stdout and self.process.stdout.readline():
            return True
        self.stop_process(is_killed=False)
        return False

    def stop_process(self, is_killed: bool) -> None:
        if process := self.process:
            self.process = None
            (process.kill if is_killed else process.terminate)()
            process.communicate()
            event = {"kind": "farm_exit", "name": "mount", "exit_status": process.returncode}
            self.commands.recorder.write_event(event)

    def hash_file(self, path: str) -> str | None:
        try:
            return hash_content((self.root / path).read_bytes())
        except OSError as error:
            self.errors.add(error.errno)
            return None

    def read_tree(self, kill_delay_s: float = float("inf")) -> Json:
        """Reads every file, and kills the mount after `kill_delay_s`."""
        start, tree, unlisted = time.time(), Tree(), list[OSError]()
        self.errors = set()
        for directory, _, names in os.walk(self.root, onerror=unlisted.append):
            for name in names:
                if time.time() > start + kill_delay_s:
                    self.stop_process(is_killed=True)
                path = (Path(directory) / name).relative_to(self.root).as_posix()
                tree[path] = self.hash_file(path)
        errors = self.errors | {error.errno for error in unlisted}
        errors -= set() if self.process else KILLED_MOUNT_ERRORS
        return {
            "site": self.commands.site,
            "start": start,
            "end": time.time(),
            "tree": summarize_tree(tree),
            "is_partial": bool(unlisted),
            "is_killed": not self.process,
            "errors": sorted(errno.errorcode[number or 0] for number in errors),
        }


@contextmanager
def create_directory(parent: Path) -> Iterator[Path]:
    directory = parent / uuid.uuid4().hex
    directory.mkdir(parents=True)
    try:
        yield directory
    finally:
        shutil.rmtree(directory)


class Farm:
    def __init__(
        self, commands: Commands, proxy: Proxy, directory: Path, developers: list[Developer]
    ) -> None:
        self.recorder, self.directory, self.developers = commands.recorder, directory, developers
        cache = {"DELTASTORE_CACHE_DIR": str(directory / "cache")}
        self.users = {
            f"{route}{suffix}": user.override_environment(**cache, DELTASTORE_CACHE_BYTES=budget)
            for route, user in (
                ("", commands),
                (" through proxy", proxy.connect_commands(commands)),
            )
            for suffix, budget in (("", "0"), (" with cache", "60000000"))
        }

    def choose_step(self) -> Json | None:
        steps = random.choice(self.developers).project.steps
        return random.choice(steps[-random.choice([1, len(steps)]) :]) if steps else None

    def record_tree(self, step: Json, reader: str, fields: Json) -> None:
        event = {"kind": "project_tree", "project": step["project"], "index": step["index"]}
        self.recorder.write_event(event | {"reader": reader, **fields})

    def select_tree(self, commands: Commands, step: Json) -> list[str]:
        """Returns the options that name the tree of `step`: its number, or a new tag of it."""
        if random.random() < 0.7:
            return ["--change", str(step["number"])]
        name = f"{step['project']}/{uuid.uuid4().hex}"
        body = {"prefix": f"{step['prefix']}/", "number": step["number"]}
        target = build_target("tags", name)
        repeat_request(commands.load, commands.site, "project_request", "PUT", target, body)
        return ["--tag", name]

    def clone_step(self) -> None:
        route, commands = random.choice(list(self.users.items()))
        if not (step := self.choose_step()):
            return
        shelf = ["--shelf", step["shelf"]] if "shelf" in step else []
        with create_directory(self.directory) as directory:
            root, options = directory / "files", self.select_tree(commands, step)
            root.mkdir()
            if not shelf:
                arguments = ["clone", step["prefix"], ".", *options]
                repeat_command(commands, root, *arguments, kill_delay_max_s=0.4)
            else:
                # The developer may delete the shelf at any time, so there is only one attempt.
                arguments = ["clone", step["prefix"], ".", *options, *shelf]
                event, _ = commands.run_command(root, 200, *arguments, config_directory=directory)
                if event["exit_status"] == 1:
                    return
            tree = summarize_tree(hash_files(read_directory(root)))
            self.record_tree(step, f"clone{route}", {"site": commands.site, "tree": tree})

    def mount_steps(self) -> None:
        """Mounts one step of a branch, and updates the mount to others. Sometimes kills it."""
        route, commands = random.choice(list(self.users.items()))
        if not (first := self.choose_step()):
            return
        all_steps = (step for developer in self.developers for step in developer.project.steps)
        steps = [s for s in all_steps if s["prefix"] == first["prefix"] and "shelf" not in s]
        mount = Mount(commands, self.directory / "mounts" / "project")
        try:
            for step in random.sample(steps, min(4, len(steps))):
                options = self.select_tree(commands, step)
                if mount.process:
                    repeat_command(
                        commands, mount.root.parent, "mount", "--update", "project", *options
                    )
                elif not mount.start_process(step["prefix"], *options):
                    continue
                kill_delay_s = random.uniform(0, 0.2) if random.random() < 0.2 else float("inf")
                self.record_tree(step, f"mount{route}", mount.read_tree(kill_delay_s))
        finally:
            mount.stop_process(is_killed=False)
            # A killed mount stays in the mount table.
            subprocess.run(["fusermount3", "-uzq", mount.root], check=False)

    def mount_assets(self) -> None:
        """Mounts a tree that all sites edit, which has conflicts, renames and token deltas."""
        commands = random.choice(list(self.users.values()))
        target = build_target("position", prefix=f"{SMALL_DEPOT}/")
        position = repeat_request(
            commands.load, commands.site, "project_request", "GET", target, {}
        )
        number = random.randint(position["number"] // 2, position["number"])
        mount = Mount(commands, self.directory / "mounts" / "assets")
        if number and mount.start_process(SMALL_DEPOT, "--change", str(number)):
            event = {"kind": "mounted_tree", "depot": SMALL_DEPOT, "number": number}
            self.recorder.write_event(event | mount.read_tree())
            mount.stop_process(is_killed=False)

    def run_build(self) -> None:
        try:
            random.choice([self.clone_step, self.mount_steps, self.mount_assets])()
        except StepAborted:
            return
