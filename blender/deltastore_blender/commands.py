"""Running `deltastore --json`."""

import json
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

NEEDS_DECISION = 3


class CommandError(Exception):
    """Ends a job. Its text is shown to the user."""


@dataclass
class Result:
    status: int
    document: Json = field(default_factory=dict)
    stderr: str = ""

    def describe_failure(self) -> str:
        failures = self.document.get("failures", []) + self.document.get("refused", [])
        lines = [f"{failure['path']}: {failure['message']}" for failure in failures]
        lines += filter(None, map(self.document.get, ("message", "interruption")))
        return "\n".join(lines) or self.stderr.strip() or f"deltastore gave status={self.status}"

    def get_report(self) -> Json:
        """Return the report of a command that succeeded, or that left a decision to the user."""
        if self.status not in (0, NEEDS_DECISION) or "error" in self.document:
            raise CommandError(self.describe_failure())
        return self.document

    def check_success(self) -> Json:
        if self.status != 0:
            raise CommandError(self.describe_failure())
        return self.document


def run_command(program: str, directory: Path, arguments: list[str]) -> Result:
    try:
        process = subprocess.run(
            [program, "--json", *arguments],
            cwd=directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            encoding="utf-8",
            errors="replace",
            creationflags=getattr(subprocess, "CREATE_NO_WINDOW", 0),
            check=False,
        )
    except (OSError, ValueError) as error:
        return Result(1, stderr=f"Cannot run {program!r}: {error}. Set Program in the preferences.")
    try:
        return Result(process.returncode, json.loads(process.stdout), process.stderr)
    except ValueError:
        return Result(process.returncode or 1, stderr=process.stderr)
