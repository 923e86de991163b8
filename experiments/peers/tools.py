"""The commands of each compared tool. Every workspace has its own home directory and caches."""

import json
import os
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

START_TIMEOUT_S = 60


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{is_done} was false for {START_TIMEOUT_S} s")
        time.sleep(0.05)


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


class Tool:
    """A server in `directory / "server"`, and workspaces beside it."""

    has_mount = True
    # Covers Lore's delayed flush, and deltastore's spare copies and parity.
    flush_delay_s = 12

    def __init__(self, directory: Path) -> None:
        self.directory, self.server_directory = directory, directory / "server"
        self.server_directory.mkdir(parents=True)
        self.environment = {"PATH": os.environ["PATH"]}
        self.processes: list[subprocess.Popen[bytes]] = []

    def get_environment(self, workspace: str) -> dict[str, str]:
        home = self.directory / f"{workspace}-home"
        home.mkdir(exist_ok=True)
        return self.environment | {"HOME": str(home), "TMPDIR": str(home)}

    def run_commands(self, workspace: str, *commands: str) -> None:
        (self.directory / workspace).mkdir(exist_ok=True)
        for command in commands:
            result = subprocess.run(
                command.split(),
                cwd=self.directory / workspace,
                env=self.get_environment(workspace),
                stdin=subprocess.DEVNULL,
                capture_output=True,
                check=False,
            )
            if result.returncode:
                raise RuntimeError(f"{command=}: {result.stderr[-999:]!r} {result.stdout[-999:]!r}")

    def start_process(self, command: str, environment: dict[str, str]) -> subprocess.Popen[bytes]:
        with (self.directory / "log").open("ab") as log:
            process = subprocess.Popen(command.split(), env=environment, stdout=log, stderr=log)
        self.processes.append(process)
        return process

    def stop_processes(self) -> None:
        for process in reversed(self.processes):
            process.send_signal(signal.SIGINT)
            process.wait()

    def get_site_bytes(self) -> float:
        """Return the disk space of one site's server."""
        return float(subprocess.check_output(["du", "-sB1", self.server_directory]).split()[0])

    def create_repository(self) -> None:
        """Start the server, and create the workspace `author`."""
        raise NotImplementedError

    def save_path(self, path: str) -> None:
        """Send the changes of `author` at or below `path` to the server."""
        raise NotImplementedError

    def clone_tree(self) -> None:
        """Create the workspace `reader`."""
        raise NotImplementedError

    def sync_tree(self) -> None:
        raise NotImplementedError

    def scan_tree(self) -> None:
        raise NotImplementedError

    def create_branch(self, branch: str) -> None:
        raise NotImplementedError

    def switch_branch(self, workspace: str, branch: str) -> None:
        raise NotImplementedError

    def mount_tree(self) -> None:
        """Mount the main branch at `mount`."""
        raise NotImplementedError


class Deltastore(Tool):
    def create_repository(self) -> None:
        self.start_process(f"deltastore dev --dir {self.server_directory}", self.environment)
        manifest_path = self.server_directory / "cluster.json"
        wait_until(manifest_path.exists)
        self.manifest = json.loads(manifest_path.read_text())
        self.environment["DELTASTORE_URL"] = self.manifest["nodes"][0]["url"]
        self.environment["DELTASTORE_TOKEN"] = self.manifest["token"]
        self.run_commands("author", "deltastore init game/main")

    def get_site_bytes(self) -> float:
        return super().get_site_bytes() / 3

    def get_content_bytes(self) -> float:
        """Return one site's stored encodings, without indexes, spare copies and parity."""
        headers, total = {"Authorization": f"Bearer {self.manifest['token']}"}, 0.0
        for node in self.manifest["nodes"]:
            request = urllib.request.Request(f"{node['url']}/v1/status", headers=headers)
            total += json.load(urllib.request.urlopen(request))["content_bytes"]
        return total / 3

    def save_path(self, path: str) -> None:
        self.run_commands("author", f"deltastore save {path} -m edit")

    def clone_tree(self) -> None:
        self.run_commands("reader", "deltastore clone game/main .")

    def sync_tree(self) -> None:
        self.run_commands("reader", "deltastore sync")

    def scan_tree(self) -> None:
        self.run_commands("reader", "deltastore status")

    def create_branch(self, branch: str) -> None:
        self.run_commands("author", f"deltastore branch create game/main game/{branch}")

    def switch_branch(self, workspace: str, branch: str) -> None:
        self.run_commands(workspace, f"deltastore switch game/{branch}")

    def mount_tree(self) -> None:
        command = ["deltastore", "mount", "game/main", str(self.directory / "mount")]
        environment = self.get_environment("mount")
        process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
        self.processes.append(process)
        if not (process.stdout and process.stdout.readline()):
            raise RuntimeError(f"{command=} exited")


class Git(Tool):
    has_mount = False
    flush_delay_s = 0

    def get_environment(self, workspace: str) -> dict[str, str]:
        environment = super().get_environment(workspace)
        return environment | {"GIT_CONFIG_GLOBAL": str(self.directory / "gitconfig")}

    def create_repository(self) -> None:
        # An automatic collection would run in the background of the later commands.
        settings = "[user]\nname = a\nemail = a@localhost\n[gc]\nauto = 0\n"
        (self.directory / "gitconfig").write_text(settings + "[push]\ndefault = current\n")
        self.run_commands("server", "git init -q --bare -b main")
        remote = f"git remote add origin file://{self.server_directory}"
        self.run_commands("author", "git init -q -b main", remote)

    def save_path(self, path: str) -> None:
        self.run_commands("author", f"git add {path}", "git commit -q -m edit", "git push -q")

    def clone_tree(self) -> None:
        self.run_commands("reader", f"git clone -q file://{self.server_directory} .")

    def sync_tree(self) -> None:
        self.run_commands("reader", "git pull -q")

    def scan_tree(self) -> None:
        self.run_commands("reader", "git status")

    def create_branch(self, branch: str) -> None:
        self.run_commands("author", f"git branch {branch}", f"git push -q origin {branch}")

    def switch_branch(self, workspace: str, branch: str) -> None:
        self.run_commands(workspace, "git fetch -q", f"git switch -q {branch}")


class GitLfs(Git):
    def create_repository(self) -> None:
        super().create_repository()
        self.run_commands("author", "git lfs install", "git lfs track files/**")


class Lore(Tool):
    PORT = 41337
    URL = f"lore://127.0.0.1:{PORT}/game"

    def create_repository(self) -> None:
        self.environment["LORE_SERVICE_SOCKET"] = f"compare-peers-{os.getpid()}"
        # Without a configuration, the server stores its data in TMPDIR.
        variables = dict.fromkeys(["HOME", "TMPDIR"], str(self.server_directory))
        self.start_process("loreserver", self.environment | variables)
        wait_until(lambda: is_listening(self.PORT))
        self.run_commands("author", f"lore repository create {self.URL}")

    def stop_processes(self) -> None:
        if (self.directory / "mount").exists():
            command = ["lore", "service", "stop", "--force"]
            subprocess.run(
                command, env=self.get_environment("mount"), capture_output=True, check=False
            )
        super().stop_processes()

    def save_path(self, path: str) -> None:
        option = "--scan" if (self.directory / "author" / path).is_dir() else ""
        self.run_commands("author", f"lore stage {option} {path}", "lore commit edit", "lore push")

    def clone_tree(self) -> None:
        self.run_commands("reader", f"lore clone {self.URL} .")

    def sync_tree(self) -> None:
        self.run_commands("reader", "lore sync")

    def scan_tree(self) -> None:
        self.run_commands("reader", "lore status --scan")

    def create_branch(self, branch: str) -> None:
        self.run_commands("author", f"lore branch create {branch}", "lore push")

    def switch_branch(self, workspace: str, branch: str) -> None:
        self.run_commands(workspace, f"lore branch switch {branch}")

    def mount_tree(self) -> None:
        command = ["lore", "clone", self.URL, str(self.directory / "mount"), "--vfs", "fuse"]
        environment = self.get_environment("mount")
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)


TOOLS: dict[str, type[Tool]] = {
    "deltastore": Deltastore,
    "lore": Lore,
    "git": Git,
    "git-lfs": GitLfs,
}
