"""Random git histories whose lines are imported, and then saved to, branched and merged.

For each prefix, the repository has a commit with its tree and its ancestry, so git knows every merge.
"""

import os
import random
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from cluster import Client
from operations import create_user, run_cli
from shelves.helpers import Workspace, clone_workspace

LINE_COUNT = 12
IMPORTED_NAMES = ("main", "feature", "release")
BRANCH_NAMES = (*IMPORTED_NAMES, "topic", "hotfix")


@dataclass
class Line:
    prefix: str
    workspace: Workspace
    commit: str


class ImportHistory:
    """Each `run_*` method performs one step."""

    def __init__(self, client: Client, directory: Path, seed: int) -> None:
        self.client, self.directory, self.random = client, directory, random.Random(seed)
        self.repository, self.name_count = directory / "repository", 0
        self.time_s = 1_600_000_000
        self.lines: dict[str, Line] = {}
        self.log: list[str] = []
        self.outcomes: Counter[str] = Counter()
        self.repository.mkdir()
        self.run_git("init", "-b", "main")
        for _ in range(6):
            self.add_file(self.repository)
        self.commit_files()
        self.git_branches = ["main"]

    def run_git(self, *arguments: str, is_checked: bool = True) -> str | None:
        """Return the output, or `None` after a failure."""
        options = ["-c", "user.name=user", "-c", "user.email=user@example.com"]
        command = ["git", *options, "-c", "merge.directoryRenames=false", *arguments]
        # Git orders several bases by their times, so those must not depend on the clock.
        self.time_s += 1
        dates = dict.fromkeys(("GIT_AUTHOR_DATE", "GIT_COMMITTER_DATE"), f"{self.time_s} +0000")
        result = subprocess.run(
            command,
            cwd=self.repository,
            env=os.environ | dates,
            capture_output=True,
            text=True,
            check=is_checked,
        )
        return None if result.returncode else result.stdout.strip()

    def create_name(self, kind: str) -> str:
        self.name_count += 1
        return f"{kind}{self.name_count}"

    def add_file(self, root: Path) -> None:
        name = self.create_name("file")
        (root / name).write_text("".join(f"{name} line {i}\n" for i in range(LINE_COUNT)))

    def edit_files(self, root: Path) -> None:
        paths = sorted(root.glob("file*"))
        path, kind = self.random.choice(paths), self.random.random()
        if kind < 0.15 or len(paths) < 3:
            self.add_file(root)
        elif kind < 0.25:
            path.unlink()
        elif kind < 0.35:
            path.rename(root / self.create_name("file"))
        else:
            lines = path.read_text().split("\n")
            lines[self.random.randrange(0, LINE_COUNT, 3)] = self.create_name("edit")
            path.write_text("\n".join(lines))

    def commit_files(self) -> None:
        self.run_git("add", "-A")
        self.run_git("commit", "--allow-empty", "-m", self.create_name("commit"))

    def check_out_branch(self) -> str:
        name = self.random.choice(self.git_branches)
        self.run_git("checkout", name)
        return name

    def run_commit(self) -> None:
        name, kind = self.check_out_branch(), self.random.random()
        if kind < 0.25 and self.run_git("rev-parse", "--verify", "HEAD~3", is_checked=False):
            commit = f"HEAD~{self.random.randrange(3)}"
            if self.run_git("revert", "-n", "-m", "1", commit, is_checked=False) is None:
                self.run_git("reset", "--hard")
        elif kind < 0.95:
            self.edit_files(self.repository)
        self.commit_files()
        self.log.append(f"commit in {name}")

    def run_git_branch(self) -> None:
        if names := [name for name in BRANCH_NAMES if name not in self.git_branches]:
            self.git_branches.append(self.random.choice(names))
            self.run_git(
                "branch", self.git_branches[-1], self.random.choice(self.git_branches[:-1])
            )

    def run_git_merge(self) -> None:
        name, source = self.check_out_branch(), self.random.choice(self.git_branches)
        option = self.random.choice(["--ff", "--no-ff", "--no-ff"])
        if self.run_git("merge", option, "-m", "Merge", source, is_checked=False) is None:
            self.run_git("merge", "--abort")
        self.log.append(f"git merge {option} {source} into {name}")

    def record_tree(self, line: Line, *merged_ids: str) -> None:
        """Give `line` a commit with its working files."""
        self.run_git("--work-tree", str(line.workspace.root), "add", "-A", ":!.deltastore")
        tree = self.run_git("write-tree")
        self.run_git("read-tree", "HEAD")
        parents = [text for id_ in (line.commit, *merged_ids) for text in ("-p", id_)]
        line.commit = str(self.run_git("commit-tree", str(tree), *parents, "-m", line.prefix))

    def read_tree(self, tree: str) -> dict[str, bytes]:
        names = str(self.run_git("ls-tree", "--name-only", tree)).split()
        return {name: f"{self.run_git('show', f'{tree}:{name}')}\n".encode() for name in names}

    async def add_line(self, name: str, prefix: str, commit: str) -> None:
        workspace = await clone_workspace(self.client, self.directory / name, prefix=prefix)
        self.lines[name] = Line(prefix, workspace, commit)

    async def run_import(self) -> bool:
        names = [name for name in IMPORTED_NAMES[1:] if name in self.git_branches]
        return await self.import_lines(["main", *(n for n in names if self.random.random() < 0.8)])

    async def import_lines(self, names: list[str]) -> bool:
        """Return false if the import conflicts with a save."""
        # One line is in a depot of its own.
        prefixes = {n: f"{'other' if n == 'release' else 'game'}/{n}" for n in names}
        options = [text for n in names[1:] for text in ("--branch", f"{n}={prefixes[n]}")]
        self.run_git("checkout", "main")
        arguments = ("import", "git", str(self.repository), "game/main", *options)
        self.log.append(f"import {names}")
        if (await run_cli(self.client, *arguments, expected_status=None))["conflicts"]:
            return False
        for name in names:
            tip = str(self.run_git("rev-parse", name))
            if line := self.lines.get(name):
                await line.workspace.run_command("sync")
                self.record_tree(line, tip)
            else:
                await self.add_line(name, prefixes[name], tip)
        return True

    async def run_save(self, line: Line) -> None:
        self.edit_files(line.workspace.root)
        await line.workspace.run_command("save", "-m", "Edit")
        self.record_tree(line)
        self.log.append(f"save in {line.prefix}")

    async def run_branch(self, source: Line) -> None:
        name = self.create_name("branch")
        await run_cli(self.client, "branch", "create", source.prefix, f"game/{name}")
        await self.add_line(name, f"game/{name}", source.commit)
        self.log.append(f"branch game/{name} of {source.prefix}")

    async def run_merge(self, line: Line, source: Line, is_saved: bool) -> None:
        tree = self.run_git("merge-tree", line.commit, source.commit, is_checked=False)
        bases = str(self.run_git("merge-base", "--all", line.commit, source.commit)).split()
        client = await create_user(self.client, read=["game/", "other/"], write=[f"{line.prefix}/"])
        arguments, root = ("merge", source.prefix), line.workspace.root
        report = await run_cli(client, *arguments, cwd=root, expected_status=None)
        self.log.append(f"merge {source.prefix} into {line.prefix}: {bases} {tree} {report}")
        if "error" in report:
            assert "neither imported line has" in str(report)
            self.outcomes["refusals"] += 1
            return
        if report["conflicts"]:
            # Where the bases conflict, git compares conflict markers, and we ask again.
            assert tree is None or len(bases) > 1
            self.outcomes["conflicts"] += 1
        else:
            assert tree and line.workspace.read_files() == self.read_tree(tree)
            self.outcomes["clean merges"] += 1
            self.outcomes["clean merges on several bases"] += len(bases) > 1
        if report["is_up_to_date"]:
            return
        if is_saved and not report["conflicts"]:
            await line.workspace.run_command("save", "-m", "Merge")
            self.record_tree(line, source.commit)
        else:
            await line.workspace.run_command("merge", "--abort")

    async def run_steps(self, step_count: int, weights: dict[str, int]) -> None:
        for step in self.random.choices(list(weights), list(weights.values()), k=step_count):
            lines = self.random.sample(list(self.lines.values()), min(2, len(self.lines)))
            if step == "commit":
                self.run_commit()
            elif step == "git branch":
                self.run_git_branch()
            elif step == "git merge":
                self.run_git_merge()
            elif step == "import" or len(lines) < 2:
                if not await self.run_import():
                    return
            elif step == "save":
                await self.run_save(lines[0])
            elif step == "branch":
                await self.run_branch(lines[0])
            else:
                await self.run_merge(lines[0], lines[1], step == "merge")
