"""Random graphs of branches, on the real program and in the oracle.

A merge of a subdirectory has no counterpart in git. So no file moves, and the files inside and
outside `SUBDIRECTORY` have separate histories in the oracle.
"""

import asyncio
import contextlib
import json
import os
import random
import subprocess
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from itertools import combinations
from pathlib import Path
from urllib.parse import urlparse

from branches.oracle import File, Oracle, Tree
from cluster import Client, Json, find_binary
from operations import create_user, run_cli

SUBDIRECTORY = "e/"
REGIONS = ("", SUBDIRECTORY)
NAMES = ("a", "b", "c", "d")
LINE_COUNT = 12
BRANCH_COUNT_MAX = 6


@dataclass
class Branch:
    prefix: str
    root: Path
    # The last commit of each region. A branch of the subdirectory has only that region.
    commits: dict[str, str]
    # The part of a region that `prefix` contains already.
    start: str = ""
    # A workspace that stays behind, the commits that it has, and the files changed since.
    stale_root: Path | None = None
    stale_commits: dict[str, str] = field(default_factory=dict)
    changed_paths: set[str] = field(default_factory=set)
    # The path, the index and the former text of the last edited line.
    last_edit: tuple[str, int, str] | None = None

    def list_paths(self) -> list[str]:
        return [region + name for region in self.commits for name in NAMES]

    def get_location(self, path: str) -> Path:
        return self.root / path.removeprefix(self.start)

    def read_tree(self, region: str) -> Tree:
        return {name: File(name, self.get_location(region + name).read_bytes()) for name in NAMES}


@contextlib.asynccontextmanager
async def open_holding_proxy(
    url: str, arrival: asyncio.Event, release: asyncio.Event
) -> AsyncIterator[str]:
    """Yield the URL of a proxy at which a save sets `arrival` and waits for `release`."""

    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                if data.startswith(b"POST /v1/changes"):
                    arrival.set()
                    await release.wait()
                writer.write(data)

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        node = await asyncio.open_connection(urlparse(url).hostname, urlparse(url).port)
        await asyncio.gather(forward_bytes(reader, node[1]), forward_bytes(node[0], writer))

    async with await asyncio.start_server(serve_client, "127.0.0.1", 0) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


class GraphHistory:
    """Each `run_*` method performs one step, and asserts that the oracle agrees."""

    def __init__(self, client: Client, directory: Path, seed: int) -> None:
        self.client, self.directory, self.random = client, directory, random.Random(seed)
        self.oracle, self.name_count = Oracle(directory / "oracle"), 0
        self.log: list[str] = []
        self.outcomes: Counter[str] = Counter()
        main = Branch("game/main", directory / "main", dict.fromkeys(REGIONS, ""))
        (main.root / SUBDIRECTORY).mkdir(parents=True)
        for path in main.list_paths():
            main.get_location(path).write_text("".join(f"{path} {i}\n" for i in range(LINE_COUNT)))
        self.run_command(main.root, "init", main.prefix)
        self.run_command(main.root, "save", "-m", "first")
        main.commits = {r: self.oracle.create_commit(main.read_tree(r), []) for r in REGIONS}
        self.branches = [main]

    def run_command(
        self, root: Path, *arguments: str, statuses: str = "0", token: str | None = None
    ) -> tuple[int, Json]:
        token = token or self.client.token or ""
        result = subprocess.run(
            [find_binary(), "--json", *arguments],
            cwd=root,
            env=os.environ | {"DELTASTORE_URL": self.client.url, "DELTASTORE_TOKEN": token},
            capture_output=True,
            check=False,
        )
        error = result.stderr.decode().strip()
        self.log.append(f"{root.name}: {' '.join(arguments)} -> {result.returncode} {error}")
        assert str(result.returncode) in statuses, result.stdout.decode()
        return result.returncode, json.loads(result.stdout)

    def create_name(self, kind: str) -> str:
        self.name_count += 1
        return f"{kind}{self.name_count}"

    def clone_directory(self, prefix: str) -> Path:
        root = self.directory / self.create_name(f"{prefix.replace('/', '-')}.")
        self.run_command(self.directory, "clone", prefix, str(root))
        return root

    def record_commit(self, branch: Branch, region: str, merged_ids: list[str]) -> None:
        parents = [branch.commits[region], *merged_ids]
        branch.commits[region] = self.oracle.create_commit(branch.read_tree(region), parents)

    def save_line(self, branch: Branch, path: str, index: int, text: str, *options: str) -> str:
        """Return the region of `path`."""
        lines = branch.get_location(path).read_text().split("\n")
        branch.last_edit, lines[index] = (path, index, lines[index]), text
        branch.get_location(path).write_text("\n".join(lines))
        self.log.append(f"  {branch.prefix} {path}:{index} = {text}")
        self.run_command(branch.root, "save", "-m", "edit", *options)
        region = path[:-1]
        self.record_commit(branch, region, [])
        branch.changed_paths.add(path)
        return region

    def run_edit(self, branch: Branch, undo_probability: float = 0.3) -> None:
        if branch.last_edit and self.random.random() < undo_probability:
            # A line that returns to its earlier text has the bytes of a stale editor buffer.
            self.save_line(branch, *branch.last_edit, "--trust-parents")
        else:
            path = self.random.choice(branch.list_paths())
            index = self.random.randrange(0, LINE_COUNT, 2)
            self.save_line(branch, path, index, self.create_name("edit"))

    def add_branch(self, source: Branch, commits: dict[str, str], *options: str) -> None:
        name, is_partial = self.create_name("b"), not source.start and self.random.random() < 0.3
        # A branch into another depot is stored as copies.
        depot = name if self.random.random() < 0.3 else source.prefix.split("/")[0]
        directory = f"{source.prefix}/{SUBDIRECTORY}" if is_partial else source.prefix
        self.run_command(self.directory, "branch", "create", directory, f"{depot}/{name}", *options)
        start = SUBDIRECTORY if is_partial else source.start
        commits = {region: id_ for region, id_ in commits.items() if region.startswith(start)}
        root = self.clone_directory(f"{depot}/{name}")
        self.branches.append(Branch(f"{depot}/{name}", root, commits, start))

    def run_tag(self, branch: Branch) -> None:
        """Save in a workspace that lacks the latest changes, tag it, and branch the tag."""
        paths = [path for path in branch.list_paths() if path not in branch.changed_paths]
        if branch.stale_root and paths and len(self.branches) < BRANCH_COUNT_MAX:
            stale = Branch(branch.prefix, branch.stale_root, branch.stale_commits, branch.start)
            region = self.save_line(stale, self.random.choice(paths), 0, self.create_name("tagged"))
            tag = self.create_name(f"{branch.prefix}-tag")
            self.run_command(stale.root, "tag", "create", tag)
            self.run_command(branch.root, "sync")
            self.record_commit(branch, region, [stale.commits[region]])
            self.add_branch(branch, stale.commits, "--tag", tag)
            self.outcomes["branches of tags"] += 1
        branch.stale_root, branch.changed_paths = self.clone_directory(branch.prefix), set()
        branch.stale_commits = dict(branch.commits)

    def clone_branch(self, branch: Branch, start: str) -> Branch:
        """Return a new workspace of the regions of `branch` from `start` on."""
        prefix = f"{branch.prefix}/{start.removeprefix(branch.start)}".rstrip("/")
        commits = {r: id_ for r, id_ in branch.commits.items() if r.startswith(start)}
        return Branch(prefix, self.clone_directory(prefix), commits, start)

    def check_merge(self, branch: Branch, source: Branch, status: int) -> None:
        pairs = {r: (branch.commits[r], source.commits[r]) for r in branch.commits}
        expected = {region: self.oracle.merge_commits(*pair) for region, pair in pairs.items()}
        self.outcomes["conflicts" if status else "clean merges"] += 1
        if status == 0:
            assert {region: branch.read_tree(region) for region in pairs} == expected
        elif all(expected.values()):
            # Where the bases conflict, git compares conflict markers, and we ask again.
            bases = (combinations(self.oracle.list_bases(*pair), 2) for pair in pairs.values())
            assert any(not self.oracle.merge_commits(*two) for some in bases for two in some)

    async def merge_files(self, branch: Branch, source: Branch) -> bool:
        """Merge into the working files, and return whether there is a merge to save."""
        prefix = f"{source.prefix}/{branch.start.removeprefix(source.start)}"
        status = 1
        if self.random.random() < 0.4:
            user = await create_user(self.client, read=[prefix], write=[f"{branch.prefix}/"])
            status, report = self.run_command(
                branch.root, "merge", prefix, statuses="013", token=user.token
            )
            assert status != 1 or "may not read" in self.log[-1]
            self.outcomes["hidden bases" if status == 1 else "restricted merges"] += 1
        if status == 1:
            status, report = self.run_command(branch.root, "merge", prefix, statuses="03")
        self.log.append(f"  {report['conflicts']}")
        self.check_merge(branch, source, status)
        if status:
            self.run_command(branch.root, "merge", "--abort")
        return not status and not report["is_up_to_date"]

    def record_merge(self, branch: Branch, source: Branch, regions: list[str]) -> None:
        before = {path: branch.get_location(path).read_bytes() for path in branch.list_paths()}
        self.run_command(branch.root, "sync")
        branch.changed_paths |= {
            path for path, text in before.items() if branch.get_location(path).read_bytes() != text
        }
        branch.last_edit = None
        for region in regions:
            self.record_commit(branch, region, [source.commits[region]])

    async def run_merge(self, branch: Branch, source: Branch) -> None:
        workspace = self.clone_branch(branch, branch.start or source.start)
        self.outcomes["merges into subdirectories"] += workspace.start != branch.start
        if await self.merge_files(workspace, source):
            self.run_command(workspace.root, "save", "-m", "merge")
            self.record_merge(branch, source, list(workspace.commits))

    async def save_concurrently(self, first: Branch, second: Branch) -> None:
        arrival, release = asyncio.Event(), asyncio.Event()
        async with open_holding_proxy(self.client.url, arrival, release) as url:
            client = Client(self.client.session, url, self.client.token)
            options = {"cwd": second.root, "DELTASTORE_DISCOVER_NODES": "false"}
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(run_cli(client, "save", "-m", "overtaken", **options))
                await arrival.wait()
                self.run_command(first.root, "save", "-m", "merge")
                release.set()

    async def run_race(self, branch: Branch, source: Branch) -> None:
        """Two concurrent merges and a third must give the result of one merge."""
        workspaces = [self.clone_branch(branch, branch.start or source.start) for _ in range(2)]
        for workspace, undo_probability in zip(workspaces, (0, 0.7), strict=True):
            self.run_edit(source, undo_probability)
            if not await self.merge_files(workspace, source):
                return
        for path in workspaces[0].list_paths():
            # Two edits of one file would be two heads.
            if len({w.get_location(path).read_bytes() for w in (branch, *workspaces)}) == 3:
                return
        await self.save_concurrently(*self.random.sample(workspaces, 2))
        self.outcomes["races"] += 1
        workspace = self.clone_branch(branch, workspaces[0].start)
        if await self.merge_files(workspace, source):
            self.run_command(workspace.root, "save", "-m", "merge")
        self.record_merge(branch, source, list(workspace.commits))
        branch.changed_paths |= set(branch.list_paths())

    async def run_steps(self, step_count: int, weights: dict[str, int]) -> None:
        for step in self.random.choices(list(weights), list(weights.values()), k=step_count):
            branch = self.random.choice(self.branches)
            others = [other for other in self.branches if other is not branch]
            if step == "edit":
                self.run_edit(branch)
            elif step == "tag":
                self.run_tag(branch)
            elif step == "branch" or not others:
                if len(self.branches) < BRANCH_COUNT_MAX:
                    self.add_branch(branch, branch.commits)
            elif step == "race":
                await self.run_race(branch, self.random.choice(others))
            else:
                await self.run_merge(branch, self.random.choice(others))
