"""A developer who edits, branches, merges and shelves one project, through a random site each time.

Commands are killed and repeated. Each finished step is recorded with a change number, at which the
readers of `farm_users.py` and the audit then read its tree.
"""

import random
import time
import uuid
from pathlib import Path

from commands import Commands
from history import PROJECT_DEPOT
from load import Load
from project_model import (
    BRANCH_COUNT,
    TEXT_COUNT,
    State,
    apply_step,
    get_text_path,
    hash_files,
    list_keys,
    render_bulk_files,
    render_work_files,
    summarize_tree,
)
from recorder import Json, build_target
from workspace import KILL_PROBABILITY

# A command that fails for longer than this has outlasted every fault.
RETRY_TIMEOUT_S = 180
BULK_EDIT_PROBABILITY = 0.15


class StepAborted(Exception):
    """The load has ended, or a command has failed for good. The record has that command."""


def read_directory(root: Path) -> dict[str, bytes]:
    files = (file for file in root.rglob("*") if ".deltastore" not in file.parts and file.is_file())
    return {file.relative_to(root).as_posix(): file.read_bytes() for file in files}


def repeat_command(
    commands: Commands, directory: Path, *arguments: str, kill_delay_max_s: float = 0
) -> Json:
    """Returns the report of the first attempt with exit status 0."""
    start = time.time()
    while time.time() < commands.load.deadline:
        is_killed = kill_delay_max_s and random.random() < 2 * KILL_PROBABILITY
        kill_delay_s = random.uniform(0, kill_delay_max_s) if is_killed else None
        event, report = commands.run_command(
            directory, 200, *arguments, kill_delay_s=kill_delay_s, config_directory=directory.parent
        )
        is_final = event["exit_status"] in (2, 3) or time.time() > start + RETRY_TIMEOUT_S
        event |= {"kind": "project_command", "arguments": arguments, "is_final": is_final}
        commands.recorder.write_event(event | ({"report": report} if event["exit_status"] else {}))
        if event["exit_status"] == 0:
            return report
        if is_final:
            break
        time.sleep(0.3)
    raise StepAborted


def repeat_request(load: Load, site: str, kind: str, method: str, target: str, body: Json) -> Json:
    """Repeats a request through the nodes of `site`, under one key, and returns its document."""
    nodes = [node for node in load.recorder.nodes if node.site == site]
    headers = {"Idempotency-Key": uuid.uuid4().hex, "Prefer": "return=representation"}
    while time.time() < load.deadline:
        node = load.choose_from(nodes)
        reply = load.recorder.send_request(node, method, target, body or b"", headers)
        is_final = 400 <= reply.status < 500
        load.recorder.record_reply(reply, kind, name=f"{method} {target}", is_final=is_final)
        if 200 <= reply.status < 300:
            return reply.parse_json() if reply.body else {}
        if is_final:
            break
        time.sleep(0.3)
    raise StepAborted


def read_number(load: Load, site: str) -> int:
    """Returns a number that includes every save that `site` has acknowledged."""
    target = build_target("position", prefix=f"{PROJECT_DEPOT}/")
    return int(repeat_request(load, site, "project_request", "GET", target, {})["number"])


class Project:
    def __init__(self, commands: Commands, directory: Path, has_bulk: bool) -> None:
        self.load, self.recorder, self.has_bulk = commands.load, commands.recorder, has_bulk
        self.name = f"{PROJECT_DEPOT}/{uuid.uuid4().hex[:8]}"
        sites = {node.site for node in self.recorder.nodes}
        self.users = [Commands(self.load, commands.binary, commands.ca_file, s) for s in sites]
        self.directory = directory / self.name
        self.commands, self.root = commands, self.directory / commands.site / "files"
        self.states: dict[int, State] = {}
        self.steps: list[Json] = []
        # The shelf of each branch that awaits `unshelve`. Meanwhile the branch only gets merges.
        self.shelves: dict[int, Json] = {}
        self.workspace_branches: dict[str, int] = {}

    def run_command(self, *arguments: str, kill_delay_max_s: float = 0.4) -> Json:
        return repeat_command(
            self.commands, self.root, *arguments, kill_delay_max_s=kill_delay_max_s
        )

    def record_workspace(self, index: int, reader: str) -> None:
        tree = summarize_tree(hash_files(read_directory(self.root)))
        fields = {"project": self.name, "index": index, "reader": reader, "tree": tree}
        self.recorder.write_event({"kind": "project_tree", "site": self.commands.site, **fields})

    def finish_step(self, step: Json) -> None:
        number = read_number(self.load, self.commands.site)
        step |= {"kind": "project_step", "project": self.name, "index": len(self.steps)}
        step |= {"prefix": f"{self.name}/branch{step['branch']}", "number": number}
        apply_step(self.states, step)
        self.recorder.write_event(step)
        self.steps.append(step)

    def open_branch(self, branch: int) -> None:
        """Brings the workspace of a random site to the heads of `branch`."""
        self.commands = random.choice(self.users)
        site, prefix = self.commands.site, f"{self.name}/branch{branch}"
        self.root = self.directory / site / "files"
        self.root.mkdir(parents=True, exist_ok=True)
        if site not in self.workspace_branches:
            self.run_command("init", prefix, kill_delay_max_s=0)
            self.workspace_branches[site] = branch
        # `switch` and `merge` need the site to have the branch and its source.
        while self.steps and (self.run_command("sync")["number"] or 0) < self.steps[-1]["number"]:
            time.sleep(0.2)
        if self.workspace_branches[site] != branch:
            self.run_command("switch", prefix)
            self.workspace_branches[site] = branch
        for step in [s for s in self.steps if s["branch"] == branch and "shelf" not in s][-1:]:
            self.record_workspace(step["index"], "workspace")

    def write_files(self, step: Json) -> None:
        old, new = self.states.get(step["branch"]), apply_step(dict(self.states), step)
        old_files = render_work_files(self.name, old) if old is not None else {}
        new_files = render_work_files(self.name, new)
        if "bulk" in step["keys"]:
            new_files |= render_bulk_files(self.name, new["bulk"])
        for text in range(TEXT_COUNT if old is not None else 0):
            source, target = get_text_path(old or {}, text), get_text_path(new, text)
            if source != target:
                self.run_command("mv", source, target, kill_delay_max_s=0)
                old_files[target] = old_files.pop(source)
        for path in old_files.keys() - new_files.keys():
            (self.root / path).unlink()
        for path, content in new_files.items() - old_files.items():
            (self.root / path).parent.mkdir(parents=True, exist_ok=True)
            (self.root / path).write_bytes(content)

    def save_step(self, step: Json) -> None:
        # A line that returns to an earlier value has the same bytes as a stale editor buffer.
        options = ["--trust-parents"] if step["action"] == "edit" else []
        self.run_command("save", "-m", uuid.uuid4().hex, *options)
        self.finish_step(step)
        self.record_workspace(step["index"], "workspace")

    def edit_branch(self, branch: int, action: str) -> None:
        keys = random.sample(list_keys(branch), random.randint(1, 4))
        is_bulk_edit = action == "edit" and random.random() < BULK_EDIT_PROBABILITY
        if self.has_bulk and branch == 0 and (is_bulk_edit or not self.steps):
            keys.append("bulk")
        step: Json = {"action": action, "branch": branch, "keys": keys}
        self.write_files(step)
        if action == "edit":
            self.save_step(step)
            return
        arguments = ("shelve", "-m", uuid.uuid4().hex, "--trust-parents")
        names = [self.run_command(*arguments)["shelf"] for _ in range(2)]
        self.finish_step(step | {"shelf": names[0], "repeated_shelf": names[1]})
        self.shelves[branch] = self.steps[-1]
        self.run_command("sync", "--exact")

    def unshelve_files(self, branch: int) -> None:
        shelved = self.shelves.pop(branch)
        # The documents name no remedy but `revert` for some killed `unshelve` commands.
        self.run_command("unshelve", shelved["shelf"], kill_delay_max_s=0)
        self.save_step({"action": "unshelve", "branch": branch, "keys": shelved["keys"]})
        if random.random() < 0.5:
            event = {"kind": "shelf_deletion", "shelf": shelved["shelf"]}
            self.recorder.write_event(event | {"is_confirmed": False})
            self.run_command("shelf", "delete", shelved["shelf"])
            self.recorder.write_event(event | {"is_confirmed": True})

    def run_step(self) -> None:
        branch = random.choice(list(self.states) or [0])
        self.open_branch(branch)
        others = [other for other in self.states if other != branch]
        if self.steps and len(self.states) < BRANCH_COUNT and random.random() < 0.3:
            prefixes = [f"{self.name}/branch{index}" for index in (branch, len(self.states))]
            self.run_command("branch", "create", *prefixes)
            self.finish_step({"action": "branch", "branch": len(self.states), "source": branch})
        elif others and random.random() < 0.4:
            source = random.choice(others)
            self.run_command("merge", f"{self.name}/branch{source}")
            self.save_step({"action": "merge", "branch": branch, "source": source})
        elif branch in self.shelves:
            self.unshelve_files(branch)
        else:
            self.edit_branch(branch, "shelve" if self.steps and random.random() < 0.3 else "edit")


class Developer:
    """Starts another project after an aborted step, whose outcome is unknown."""

    def __init__(self, commands: Commands, directory: Path, has_bulk: bool) -> None:
        self.commands, self.directory, self.has_bulk = commands, directory, has_bulk
        self.project = Project(commands, directory, has_bulk)

    def run_step(self) -> None:
        try:
            self.project.run_step()
        except StepAborted:
            if time.time() < self.commands.load.deadline:
                self.project = Project(self.commands, self.directory, self.has_bulk)
