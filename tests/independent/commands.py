"""Saves and reads through the command line, which sends and receives deltas and fails over."""

import copy
import json
import os
import random
import signal
import subprocess
import time
import uuid
from pathlib import Path
from tempfile import TemporaryDirectory

from load import Entry, Load
from recorder import Json, hash_content

EXIT_OUTCOME_UNKNOWN = 4
# The relative frequency of each file size.
SIZE_WEIGHTS = {8192: 16, 600_000: 12, 4_500_000: 3, 17_500_000: 1}
KILL_DELAY_MAX_S = 0.3


class Commands:
    """A command's event has `exit_status`, and `status` 0 unless the command succeeded."""

    def __init__(self, load: Load, binary: Path, ca_file: Path | None, site: str = "") -> None:
        """Uses the nodes of `site`, by default those of the recorder's site."""
        self.load = load
        self.recorder = recorder = load.recorder
        self.binary, self.ca_file, self.site = binary.resolve(), ca_file, site or recorder.site
        urls = [node.url for node in recorder.nodes if node.site == self.site]
        self.environment = {"DELTASTORE_URL": ",".join(urls), "DELTASTORE_TOKEN": recorder.token}
        if ca_file:
            self.environment["DELTASTORE_CA_FILE"] = str(ca_file.resolve())

    def override_environment(self, **variables: str) -> "Commands":
        commands = copy.copy(self)
        commands.environment = self.environment | variables
        return commands

    def start_command(
        self, directory: Path, *arguments: str, config_directory: Path | None = None
    ) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [self.binary, *arguments],
            cwd=directory,
            env=os.environ
            | {"DELTASTORE_CONFIG_DIR": str(config_directory or directory)}
            # Each workspace has a cache of its own, and a clone reads from the cluster.
            | {"DELTASTORE_CACHE_DIR": f"{directory}.cache"}
            | ({"DELTASTORE_CACHE_BYTES": "0"} if "clone" in arguments else {})
            | self.environment,
            stdout=subprocess.PIPE,
            # The log of a long-running command names the cause of a failed read.
            stderr=None if arguments[0] in ("mount", "proxy") else subprocess.DEVNULL,
        )

    def run_command(
        self,
        directory: Path,
        success_status: int,
        *arguments: str,
        kill_delay_s: float | None = None,
        config_directory: Path | None = None,
    ) -> tuple[Json, Json]:
        """Returns the command's event and its output. Sends SIGKILL after `kill_delay_s`."""
        site, start = self.site, time.time()
        process = self.start_command(
            directory, *arguments, "--json", config_directory=config_directory
        )
        try:
            output, _ = process.communicate(timeout=kill_delay_s)
        except subprocess.TimeoutExpired:
            process.kill()
            output, _ = process.communicate()
        is_complete = output.endswith(b"}\n")
        document: Json = (
            json.loads(output) if is_complete else {"error": "no_output", "message": ""}
        )
        event: Json = {
            "client": site,
            "site": site,
            "node": "command",
            "start": start,
            "end": time.time(),
        }
        event["status"] = 0 if "error" in document else success_status
        event["exit_status"] = process.returncode
        if "error" in document:
            event |= {"error": document["error"], "text": document["message"][:200]}
        return event, document

    def edit_file(self) -> None:
        size = random.choices(list(SIZE_WEIGHTS), list(SIZE_WEIGHTS.values()))[0]
        path = f"command/file{size}"
        if entry := self.load.prepare_edit(path, size):
            if random.random() < 0.2:
                entry.content = random.randbytes(size)
            with TemporaryDirectory() as name:
                (Path(name) / "file").write_bytes(entry.content or b"")
                version_id = self.put_file(Path(name), entry)
                if version_id and entry.parents:
                    self.get_file(Path(name), path, entry.parents[0], version_id)

    def put_file(self, directory: Path, entry: Entry) -> str | None:
        """Repeats the command after a kill or an unknown outcome, until it prints a version.

        Any other failure must store nothing.
        """
        key = uuid.uuid4().hex
        self.recorder.write_event({"kind": "intent", "key": key, "entries": [entry.describe()]})
        options = [f"--parent={parent}" for parent in entry.parents] or ["--new-root"]
        arguments, is_unknown = ["put", "file", entry.path, "-m", key, *options], False
        while True:
            kill_delay_s = random.uniform(0, KILL_DELAY_MAX_S) if random.random() < 0.5 else None
            event, document = self.run_command(
                directory, 201, *arguments, kill_delay_s=kill_delay_s
            )
            is_attempt_unknown = event["exit_status"] in (EXIT_OUTCOME_UNKNOWN, -signal.SIGKILL)
            is_unknown |= is_attempt_unknown
            ids = self.recorder.record_versions([document] if event["status"] else [])
            kind = "save" if ids or is_attempt_unknown else "failed_put"
            self.recorder.write_event({**event, "kind": kind, "key": key, "ids": ids})
            if ids or not is_unknown or time.time() > self.load.deadline:
                return next(iter(ids), None)

    def get_file(self, directory: Path, path: str, version_id: str, base_id: str) -> None:
        options = ["--version", version_id, "--base", base_id, "-o", "file"]
        event, _ = self.run_command(directory, 200, "get", path, *options)
        # A failed command leaves the base in the file.
        expected_id = version_id if event["status"] else base_id
        hashes = [[expected_id, hash_content((directory / "file").read_bytes())]]
        failures = [] if event["status"] else [[version_id, event["error"]]]
        self.recorder.write_event({**event, "kind": "get", "hashes": hashes, "failures": failures})
