"""An operator's commands under load, such as membership changes and backups."""

import time
from pathlib import Path

from commands import EXIT_OUTCOME_UNKNOWN, Commands
from history import History, Violations, describe_event


def run_operation(commands: Commands, arguments: list[str]) -> int:
    """Repeats a command while its outcome is unknown, and returns its last exit status."""
    while True:
        event, _ = commands.run_command(Path.cwd(), 200, *arguments)
        commands.recorder.write_event(event | {"kind": "operation", "arguments": arguments})
        if event["exit_status"] != EXIT_OUTCOME_UNKNOWN or time.time() > commands.load.deadline:
            return int(event["exit_status"])


def check_operations(history: History) -> Violations:
    """Each command succeeds, and finally every layout has exactly the audited nodes."""
    events = sorted(history.get_events("operation"), key=lambda event: event["start"])
    last_events = {tuple(event["arguments"]): event for event in events}
    for event in events:
        is_last = event is last_events[tuple(event["arguments"])]
        if event["exit_status"] != 0 and (is_last or event["exit_status"] != EXIT_OUTCOME_UNKNOWN):
            yield f"an operation failed: {describe_event(event)}"
    for event in history.get_events("layout"):
        if event["nodes"] != sorted(history.audit_starts):
            yield f"the final layout has {event['nodes']}: {describe_event(event)}"
