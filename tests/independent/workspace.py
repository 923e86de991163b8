"""A real workspace whose commands are recorded with its files before and after each."""

import json
import os
import random
import signal
import subprocess
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from commands import EXIT_OUTCOME_UNKNOWN, Commands
from recorder import Json, hash_content

EXIT_KILLED = -signal.SIGKILL
COMPLETE_STATUSES = (0, 3)
UNKNOWN_STATUSES = (EXIT_OUTCOME_UNKNOWN, EXIT_KILLED)
KILL_PROBABILITY = 0.15


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def is_already_resolved(event: Json) -> bool:
    return "has no conflicting heads" in event.get("text", "")


def needs_chosen_head(event: Json) -> bool:
    failures = event.get("report", {}).get("failures", [])
    return bool(failures) and all("older than every head" in f["message"] for f in failures)


class Workspace:
    """`state` is durable, so a process that starts after a power loss records the cut command.

    Its `bases` has, for each path with an unsaved change, the hash from which that change started.
    """

    def __init__(self, commands: Commands, directory: Path, depot: str) -> None:
        self.commands, self.directory, self.depot = commands, directory, depot
        self.root = directory / depot
        self.state_file = directory / "state.json"
        self.state: Json = {"name": uuid.uuid4().hex[:8], "bases": {}}
        self.duration_s = 0.3
        self.root.mkdir(parents=True, exist_ok=True)
        if self.state_file.exists():
            self.state = json.loads(self.state_file.read_text())
        if running := self.state.get("running"):
            outcome = {"end": time.time(), "status": 0, "exit_status": EXIT_KILLED}
            self.record_command(running | outcome | {"is_power_loss": True}, {})

    def write_file(self, file: Path, content: bytes) -> None:
        temporary_file = self.directory / "temporary"
        # Another thread's child would inherit a descriptor of this process until its `exec`, and
        # `save` would find the file open for writing.
        command = ["dd", f"of={temporary_file}", "bs=1M", "conv=fsync", "status=none"]
        subprocess.run(command, input=content, check=True)
        file.parent.mkdir(exist_ok=True)
        temporary_file.replace(file)
        sync_directory(file.parent)

    def update_state(self, **fields: Any) -> None:
        self.state |= fields
        self.write_file(self.state_file, json.dumps(self.state).encode())

    def list_files(self) -> list[Path]:
        return [f for f in self.root.rglob("*") if ".deltastore" not in f.parts and f.is_file()]

    def get_path(self, file: Path) -> str:
        return file.relative_to(self.directory).as_posix()

    def hash_files(self) -> dict[str, str]:
        return {self.get_path(file): hash_content(file.read_bytes()) for file in self.list_files()}

    def mark_unsaved(self, *files: Path) -> None:
        hashes = self.hash_files()
        bases = {path: hashes.get(path) for path in map(self.get_path, files)}
        self.update_state(bases=bases | self.state["bases"])

    def run_command(self, *arguments: str, **fields: Any) -> Json:
        """Runs a command, sometimes kills it, and returns its event."""
        event = {"kind": f"workspace_{arguments[0]}", "arguments": arguments, **fields}
        event |= {"client": self.state["name"], "site": self.commands.site}
        event |= {"node": "command", "depot": self.depot, "bases": self.state["bases"]}
        event |= {"before": self.hash_files(), "start": time.time()}
        self.update_state(running=event)
        is_killed = random.random() < KILL_PROBABILITY
        outcome, report = self.commands.run_command(
            self.root,
            200,
            *arguments,
            kill_delay_s=random.uniform(0, self.duration_s) if is_killed else None,
            config_directory=self.directory,
        )
        if report.get("files"):
            self.duration_s = outcome["end"] - outcome["start"]
        return self.record_command(event | outcome | {"client": event["client"]}, report)

    def record_command(self, event: Json, report: Json) -> Json:
        event |= {"after": self.hash_files(), "report": report}
        self.commands.recorder.write_event(event)
        self.update_state(running=None)
        return event

    def store_files(self, *arguments: str, after_unknown: Callable[[], None] | None = None) -> bool:
        """Runs `save` or `resolve` with a new message. Returns whether it completed."""
        self.update_state(pending=[*arguments, "-m", uuid.uuid4().hex])
        return self.repeat_pending(is_unknown=False, after_unknown=after_unknown)

    def repeat_pending(
        self, is_unknown: bool, after_unknown: Callable[[], None] | None = None
    ) -> bool:
        """After an unknown outcome, repeats the command until it completes or the load ends."""
        arguments = self.state["pending"]
        while time.time() < self.commands.load.deadline:
            event = self.run_command(*arguments, key=arguments[-1])
            is_unknown |= event["exit_status"] in UNKNOWN_STATUSES
            if event["report"].get("suspected") and "--trust-parents" not in arguments:
                # Nothing was stored. `check_stale_refusals` reports it, and the load continues.
                arguments = [arguments[0], "--trust-parents", *arguments[1:]]
                self.update_state(pending=arguments)
                continue
            if event["exit_status"] in COMPLETE_STATUSES or is_already_resolved(event):
                self.update_state(pending=None, bases={})
                return True
            if not is_unknown or needs_chosen_head(event):
                self.update_state(pending=None)
                break
            if after_unknown:
                after_unknown()
            time.sleep(0.2)
        return False

    def prepare_directory(self) -> bool:
        """Completes the clone, and a save that a power loss cut. Returns whether both are done."""
        if not self.state.get("is_cloned"):
            event = self.run_command("clone", self.depot, ".")
            self.update_state(is_cloned=event["exit_status"] in COMPLETE_STATUSES)
        if self.state.get("pending"):
            return self.repeat_pending(is_unknown=True)
        return bool(self.state["is_cloned"])
