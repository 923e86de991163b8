"""Artists and a build machine at one site. All sites work on the same files."""

import random
import time
import uuid
from functools import partial
from pathlib import Path

from assets import SUFFIXES, create_asset, edit_asset
from commands import Commands
from history import (
    HANDOFF_DEPOT,
    LARGE_DEPOT,
    LOCKED_DEPOT,
    SMALL_DEPOT,
    TEXT_DEPOT,
    WORKSPACE_DEPOT_PREFIX,
)
from load import Loop
from merges import edit_text_file
from numbers_load import format_time
from recorder import Json
from workspace import COMPLETE_STATUSES, Workspace, sync_directory


def choose_file(workspace: Workspace, suffix: str) -> Path:
    return workspace.root / f"directory{random.randrange(4)}/asset{random.randrange(5)}{suffix}"


def edit_file(workspace: Workspace, file: Path, sample: Path | None = None) -> None:
    source = file if file.exists() else sample
    content = edit_asset(source.read_bytes()) if source else create_asset(file.suffix)
    workspace.mark_unsaved(file)
    workspace.write_file(file, content)


def remove_file(workspace: Workspace, file: Path) -> None:
    """Deletes or renames `file`, with a command or as another program does."""
    target = choose_file(workspace, file.suffix)
    files = [file] if target.exists() else [file, target]
    workspace.mark_unsaved(*files)
    if random.random() < 0.5:
        names = [str(file.relative_to(workspace.root)) for file in files]
        workspace.run_command("rm" if target.exists() else "mv", *names)
        return
    if target.exists():
        file.unlink()
    else:
        target.parent.mkdir(exist_ok=True)
        file.rename(target)
    sync_directory(file.parent)
    # An empty directory would be saved as a version, which the checks do not model.
    if not any(file.parent.iterdir()):
        file.parent.rmdir()


def save_as_new_file(workspace: Workspace, file: Path, is_move: bool) -> None:
    """Writes an edit of `file` under an unused name; under an earlier one it is a stale edit."""
    if not file.exists():
        return
    edit_file(workspace, file.with_stem(f"copy-{uuid.uuid4().hex[:8]}"), file)
    if is_move:
        workspace.mark_unsaved(file)
        file.unlink()
        sync_directory(file.parent)


def sync_heads(workspace: Workspace) -> None:
    """Syncs, and resolves the conflicts or sometimes creates a tag."""
    event = workspace.run_command("sync")
    if event["report"].get("conflicts") and not workspace.state["bases"]:
        conflict = random.choice(event["report"]["conflicts"])
        if random.random() < 0.2 and (workspace.root / conflict["path"]).exists():
            workspace.store_files("resolve", conflict["path"])
            return
        # Every site takes the same head, so that concurrent merges have equal contents.
        for conflict in event["report"]["conflicts"]:
            head = min(head["id"] for head in conflict["heads"])
            # Renames to two paths leave only deletions, of which none can be taken.
            options = [] if all(head["deleted"] for head in conflict["heads"]) else ["--take", head]
            if not workspace.store_files("resolve", conflict["path"], *options):
                return
    elif event["exit_status"] == 0 and event["after"] and random.random() < 0.2:
        name = f"{workspace.depot}/{uuid.uuid4().hex}"
        workspace.run_command("tag", "create", name, name=name)


def edit_small_files(workspace: Workspace) -> None:
    if not workspace.prepare_directory():
        return
    sync_heads(workspace)
    for _ in range(random.choice([0, 0, 1, 2, 4])):
        edit_file(workspace, choose_file(workspace, random.choice(SUFFIXES)))
    if (files := workspace.list_files()) and random.random() < 0.3:
        remove_file(workspace, random.choice(files))
    if files and random.random() < 0.3:
        save_as_new_file(workspace, random.choice(files), is_move=random.random() < 0.7)
    if random.random() < 0.3:
        sync_heads(workspace)
    workspace.store_files("save", "--allow-mass-deletion")


def edit_large_files(workspace: Workspace, samples: list[Path]) -> None:
    if workspace.prepare_directory():
        sync_heads(workspace)
        for sample in random.sample(samples, min(len(samples), random.choice([0, 1, 1, 2]))):
            edit_file(workspace, workspace.root / sample.name, sample)
        if random.random() < 0.3:
            sample = random.choice(samples)
            copy = next(workspace.root.glob(f"copy-*{sample.suffix}"), None)
            save_as_new_file(workspace, copy or workspace.root / sample.name, is_move=bool(copy))
        workspace.store_files("save")


def edit_locked_file(workspace: Workspace, name: str = "", rival: Workspace | None = None) -> None:
    """Only `lock` can bring the file up to date. Meanwhile `rival` must not end or get the lock."""
    if not workspace.prepare_directory():
        return
    name = name or f"file{random.randrange(5)}.bin"
    lock = ("lock", name, "--accept-update")

    def lock_again() -> None:
        """The interrupted save must not end this later lock."""
        if rival and random.random() < 0.5 and workspace.run_command(*lock)["exit_status"] == 0:
            rival.run_command(*lock)

    if not workspace.state["bases"] and workspace.run_command(*lock)["exit_status"] == 0:
        if rival and random.random() < 0.5:
            rival.run_command(*random.choice([("sync",), ("unlock", name)]))
            rival.run_command(*lock)
        edit_file(workspace, workspace.root / name)
    if not workspace.state["bases"] or (
        workspace.store_files("save", after_unknown=lock_again) and random.random() < 0.2
    ):
        workspace.run_command("unlock", name)


def hand_off_lock(first: Workspace, second: Workspace) -> None:
    """Each workspace locks the file as soon as the other's `save` has returned."""
    for workspace, rival in [(first, second), (second, first)] * 2:
        if rival.prepare_directory():
            edit_locked_file(workspace, f"{first.state['name']}.bin", rival)


def sync_fixed_tree(workspace: Workspace) -> None:
    """Syncs to a recent time, then to an earlier number, and sometimes to a tag of the former."""
    if not workspace.prepare_directory():
        return
    options, at = ["--on-conflict", "newest"], round(time.time() - random.uniform(0, 5), 3)
    event = workspace.run_command("sync", "--at", format_time(at), *options, at=at)
    if event["exit_status"] not in COMPLETE_STATUSES or not (last := event["report"]["number"]):
        return
    number = random.randint(1, last)
    workspace.run_command("sync", "--change", str(number), *options, number=number)
    if random.random() < 0.3:
        name = f"{workspace.depot}/{uuid.uuid4().hex}"
        arguments = ["tag", "create", name, "--change", str(last), *options]
        if workspace.run_command(*arguments, name=name, number=last)["exit_status"] == 0:
            workspace.run_command("sync", "--exact", "--tag", name, number=last)


def run_queries(commands: Commands, directory: Path) -> None:
    """Runs the commands that store no version, whose only check is their exit status."""

    def run_query(*arguments: str) -> Json:
        event, report = commands.run_command(
            directory, 200, *arguments, config_directory=directory.parent
        )
        fields = {"kind": "query", "arguments": arguments, "depot": SMALL_DEPOT}
        commands.recorder.write_event(event | fields)
        return report

    directory.mkdir(parents=True, exist_ok=True)
    if not (directory / ".deltastore").exists():
        run_query("init", SMALL_DEPOT)
    report = run_query("sync", "--exact", "--on-conflict", "newest")
    files = [file for file in directory.glob("directory*/*") if file.is_file()]
    if not files or not report.get("number"):
        return
    file, number = random.choice(files), str(random.randint(1, report["number"]))
    name = str(file.relative_to(directory))
    run_query("edit", name)
    file.write_bytes(edit_asset(file.read_bytes()))
    for arguments in (
        *(("status", "--remote"), ("diff",), ("revert", name), ("locks",), ("log", name)),
        *(("heads", name), ("changes", "-n", "5"), ("show", number), ("diff", "1", number)),
    ):
        run_query(*arguments)


def create_loops(commands: Commands, directory: Path, samples: list[Path]) -> list[Loop]:
    def open_workspace(name: str, depot: str, site: str = "") -> Workspace:
        site_commands = Commands(commands.load, commands.binary, commands.ca_file, site)
        return Workspace(site_commands, directory.resolve() / name, depot)

    sites = sorted({node.site for node in commands.recorder.nodes})
    handoff_sites = [commands.site, sites[sites.index(commands.site) - 1]]
    handoff = [open_workspace(f"handoff-{site}", HANDOFF_DEPOT, site) for site in handoff_sites]
    loops: list[Loop] = [
        (partial(edit_small_files, open_workspace("artist", SMALL_DEPOT)), 0.7),
        (partial(sync_fixed_tree, open_workspace("build", SMALL_DEPOT)), 2),
        (partial(edit_text_file, open_workspace("text", TEXT_DEPOT)), 0.5),
        (partial(hand_off_lock, *handoff), 0.5),
        (partial(run_queries, commands, directory.resolve() / "queries" / SMALL_DEPOT), 1),
        (
            partial(
                edit_locked_file, open_workspace("locks", WORKSPACE_DEPOT_PREFIX + LOCKED_DEPOT)
            ),
            1,
        ),
    ]
    if samples:
        loops += [
            (partial(edit_large_files, open_workspace("large-artist", LARGE_DEPOT), samples), 10),
            (partial(sync_fixed_tree, open_workspace("large-build", LARGE_DEPOT)), 20),
        ]
    return loops
