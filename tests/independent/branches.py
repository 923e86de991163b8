"""A branch that needs several changes, of which all but the last are incomplete."""

import random
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from commands import Commands
from history import BRANCH_DEPOT, History, Violations, describe_event
from load import Entry

SOURCE_DEPOT = "trunk"
FILE_COUNT = 2100
KILL_DELAY_MAX_S = 1.5


def create_branch(commands: Commands) -> None:
    """Kills the first attempts. Then clones the incomplete tree and the complete one."""
    load, recorder = commands.load, commands.recorder
    entries = [Entry(f"{SOURCE_DEPOT}/{i}", [], random.randbytes(50)) for i in range(FILE_COUNT)]
    while not load.save_entries(entries):
        if time.time() > load.deadline:
            return
        time.sleep(1)
    steps = [
        (("branch", "create", SOURCE_DEPOT, BRANCH_DEPOT), 0),
        (("clone", BRANCH_DEPOT, "incomplete", "--change", "1"), 3),
        (("clone", BRANCH_DEPOT, "complete"), 0),
    ]
    kill_delays_s = [random.uniform(0, KILL_DELAY_MAX_S) for _ in range(4)]
    with TemporaryDirectory() as name:
        for arguments, expected in steps:
            while time.time() < load.deadline:
                kill_delay_s = kill_delays_s.pop() if kill_delays_s else None
                event, _ = commands.run_command(
                    Path(name), 200, *arguments, kill_delay_s=kill_delay_s
                )
                fields = {"arguments": arguments, "expected_exit_status": expected}
                recorder.write_event({**event, "kind": "branch", **fields})
                if event["exit_status"] in (0, 3):
                    break
                time.sleep(1)


def check_branches(history: History) -> Violations:
    """A branch has each source file once, and only its last change is complete."""
    events = [event for event in history.get_events("branch") if event["exit_status"] in (0, 3)]
    for event in events:
        if event["exit_status"] != event["expected_exit_status"]:
            yield f"expected status {event['expected_exit_status']}: {describe_event(event)}"
    if not events:
        return

    def list_files(depot: str) -> list[tuple[str, str]]:
        ids = (i for path in history.depot_paths[depot] for i in history.path_ids[path])
        versions = map(history.versions.__getitem__, history.final_ids.intersection(ids))
        return sorted(
            (version["path"].removeprefix(depot), version["hash"]) for version in versions
        )

    if list_files(BRANCH_DEPOT) != list_files(SOURCE_DEPOT):
        yield f"the versions of {BRANCH_DEPOT} are not those of {SOURCE_DEPOT}"
    for page in history.get_successes("changes"):
        last_number = len(history.logs[BRANCH_DEPOT]) if page["depot"] == BRANCH_DEPOT else 0
        expected = [row[0] for row in page["changes"] if row[0] < last_number]
        if page.get("incomplete_numbers", []) != expected:
            yield f"the incomplete changes are not {expected}: {describe_event(page)}"
