"""Saves and reads through the command line, which sends and receives deltas and fails over."""

import json
import os
import random
import subprocess
import time
import uuid
from pathlib import Path
from tempfile import TemporaryDirectory

from load import Entry, Load
from recorder import Json, hash_content

EXIT_OUTCOME_UNKNOWN = 4
FILE_SIZES = {"command/small": 8192, "command/medium": 600_000, "command/large": 4_500_000}


class Commands:
    """A command's event has `exit_status`, and `status` 0 unless the command succeeded."""

    def __init__(self, load: Load, binary: Path, ca_file: Path | None) -> None:
        self.load = load
        self.recorder = recorder = load.recorder
        self.binary = binary.resolve()
        urls = [node.url for node in recorder.nodes if node.site == recorder.site]
        self.environment = {"DELTASTORE_URL": ",".join(urls), "DELTASTORE_TOKEN": recorder.token}
        if ca_file:
            self.environment["DELTASTORE_CA_FILE"] = str(ca_file.resolve())

    def run_command(
        self, directory: Path, success_status: int, *arguments: str
    ) -> tuple[Json, Json]:
        """Returns the command's event and its output."""
        site, start = self.recorder.site, time.time()
        process = subprocess.run(
            [self.binary, *arguments, "--json"],
            cwd=directory,
            env=os.environ | self.environment | {"DELTASTORE_CONFIG_DIR": str(directory)},
            capture_output=True,
            check=False,
        )
        document: Json = json.loads(process.stdout)
        event: Json = {
            "client": site,
            "site": site,
            "node": "command",
            "start": start,
            "end": time.time(),
        }
        event["status"] = 0 if process.returncode else success_status
        event["exit_status"] = process.returncode
        if process.returncode:
            event |= {"error": document["error"], "text": document["message"][:200]}
        return event, document

    def edit_file(self) -> None:
        path, size = random.choices(list(FILE_SIZES.items()), [4, 3, 1])[0]
        if entry := self.load.prepare_edit(path, size):
            if random.random() < 0.2:
                entry.content = random.randbytes(size)
            with TemporaryDirectory() as name:
                (Path(name) / "file").write_bytes(entry.content or b"")
                version_id = self.put_file(Path(name), entry)
                if version_id and entry.parents:
                    self.get_file(Path(name), path, entry.parents[0], version_id)

    def put_file(self, directory: Path, entry: Entry) -> str | None:
        """Repeats the command after an unknown outcome. Any other failure must store nothing."""
        key = uuid.uuid4().hex
        self.recorder.write_event({"kind": "intent", "key": key, "entries": [entry.describe()]})
        options = [f"--parent={parent}" for parent in entry.parents] or ["--new-root"]
        while True:
            event, document = self.run_command(
                directory, 201, "put", "file", entry.path, "-m", key, *options
            )
            is_unknown = event["exit_status"] == EXIT_OUTCOME_UNKNOWN
            ids = self.recorder.record_versions([document] if event["status"] else [])
            kind = "save" if ids or is_unknown else "failed_put"
            self.recorder.write_event({**event, "kind": kind, "key": key, "ids": ids})
            if not is_unknown or time.time() > self.load.deadline:
                return next(iter(ids), None)

    def get_file(self, directory: Path, path: str, version_id: str, base_id: str) -> None:
        options = ["--version", version_id, "--base", base_id, "-o", "file"]
        event, _ = self.run_command(directory, 200, "get", path, *options)
        # A failed command leaves the base in the file.
        expected_id = version_id if event["status"] else base_id
        hashes = [[expected_id, hash_content((directory / "file").read_bytes())]]
        failures = [] if event["status"] else [[version_id, event["error"]]]
        self.recorder.write_event({**event, "kind": "get", "hashes": hashes, "failures": failures})
