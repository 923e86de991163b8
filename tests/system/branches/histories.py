"""Random histories of several branches, on the real program and in the oracle."""

import json
import os
import random
import subprocess
from collections import Counter
from dataclasses import dataclass, field, replace
from itertools import combinations
from pathlib import Path

from branches.oracle import File, Oracle, Tree, are_colliding, has_collision
from cluster import Client, Json, find_binary

# Few paths, so that files reuse them. "d" is also a directory.
PATHS = ["a", "b", "c", "d", "d/a", "d/b", "e/a", "e/b", "e/c", "e/f/a", "g", "h"]
LINE_COUNT = 24
BRANCH_COUNT_MAX = 4


@dataclass
class Commit:
    id: str
    number: int
    tree: Tree
    is_merge: bool = False


@dataclass
class Branch:
    prefix: str
    root: Path
    # The first is the tree at which the branch began.
    commits: list[Commit] = field(default_factory=list)

    def get_tree(self) -> Tree:
        return self.commits[-1].tree


class History:
    """Each `run_*` method performs one step, and asserts that the oracle agrees."""

    def __init__(self, client: Client, directory: Path, seed: int, has_copies: bool) -> None:
        self.random, self.directory, self.has_copies = random.Random(seed), directory, has_copies
        self.depot, self.oracle = directory.name, Oracle(directory / "oracle")
        self.environment = os.environ | {
            "DELTASTORE_URL": client.url,
            "DELTASTORE_TOKEN": client.token or "",
        }
        self.log: list[str] = []
        self.outcomes: Counter[str] = Counter()
        self.name_count = 0
        main = Branch(f"{self.depot}/main", directory / "main")
        main.root.mkdir()
        self.branches = [main]
        self.run_command(main, "init", main.prefix)
        tree: Tree = {}
        for _ in range(5):
            self.add_file(main, tree, set())
        self.save_tree(main, [])

    def run_command(self, branch: Branch, *arguments: str, statuses: str = "0") -> tuple[int, Json]:
        result = subprocess.run(
            [find_binary(), "--json", *arguments],
            cwd=branch.root,
            env=self.environment,
            capture_output=True,
            check=False,
        )
        error = result.stderr.decode().strip()
        self.log.append(f"{branch.prefix}: {' '.join(arguments)} -> {result.returncode} {error}")
        assert str(result.returncode) in statuses, result.stdout.decode()
        return result.returncode, json.loads(result.stdout)

    def create_name(self, kind: str) -> str:
        self.name_count += 1
        return f"{kind}{self.name_count}"

    def list_working_files(self, branch: Branch) -> list[File]:
        paths = (p for p in branch.root.rglob("*") if p.is_file() and ".deltastore" not in p.parts)
        return [File(str(path.relative_to(branch.root)), path.read_bytes()) for path in paths]

    def read_tree(self, branch: Branch) -> Tree:
        tree: Tree = {}
        for file in self.list_working_files(branch):
            name = file.content.split(b"\n")[0].decode()
            assert name not in tree, f"file={name} is at {tree[name].path} and {file.path}"
            tree[name] = file
        return tree

    def save_tree(self, branch: Branch, merged_ids: list[str], *options: str) -> None:
        _, report = self.run_command(branch, "save", "-m", "step", *options)
        if not report["changes"] and not merged_ids:
            return
        _, reply = self.run_command(branch, "changes", "-n", "1")
        number, tree = reply["changes"][0]["number"], self.read_tree(branch)
        parents = [commit.id for commit in branch.commits[-1:]] + merged_ids
        commit_id = self.oracle.create_commit(tree, parents)
        branch.commits.append(Commit(commit_id, number, tree, bool(merged_ids)))
        self.log.append(f"  {branch.prefix}@{number} = {describe_tree(tree)}")

    def choose_free_path(self, tree: Tree, excluded: set[str]) -> str | None:
        free = [p for p in PATHS if not any(are_colliding(p, f.path) for f in tree.values())]
        return self.random.choice([path for path in free if path not in excluded] or [None])

    def add_file(self, branch: Branch, tree: Tree, deleted_paths: set[str]) -> None:
        # A file at a path that the same change deletes is saved as an edit.
        if path := self.choose_free_path(tree, deleted_paths):
            name = self.create_name("F")
            # `save` takes a new file for a rename if it resembles a deleted one.
            lines = [name, *(f".{self.random.randbytes(8).hex()}" for _ in range(LINE_COUNT))]
            lines += ["\0"] if self.random.random() < 0.2 else []
            tree[name] = File(path, "".join(f"{line}\n" for line in lines).encode())
            (branch.root / path).parent.mkdir(parents=True, exist_ok=True)
            (branch.root / path).write_bytes(tree[name].content)

    def run_edit(self, branch: Branch) -> None:
        tree, deleted_paths = dict(branch.get_tree()), set[str]()
        for kind in self.random.choices("eard", [8, 3, 6, 2], k=self.random.randint(1, 3)):
            saved = sorted(name for name in tree if name in branch.get_tree())
            if kind == "a" or not saved:
                self.add_file(branch, tree, deleted_paths)
                continue
            name = self.random.choice(saved)
            file = tree[name]
            if kind == "e":
                lines = file.content.split(b"\n")
                lines[self.random.randrange(2, LINE_COUNT, 2)] = self.create_name("e").encode()
                tree[name] = replace(file, content=b"\n".join(lines))
                (branch.root / file.path).write_bytes(tree[name].content)
            elif kind == "d" and len(saved) > 2:
                self.run_command(branch, "rm", "--force", tree.pop(name).path)
                deleted_paths.add(branch.get_tree()[name].path)
            elif kind == "r" and (path := self.choose_free_path(tree, set())):
                self.run_command(branch, "mv", file.path, path)
                tree[name] = replace(file, path=path)
        self.save_tree(branch, [])

    def run_branch(self, source: Branch) -> None:
        name = self.create_name("b")
        # A branch into another depot is stored as copies, as every branch of 0.3.1 is.
        is_copied = self.has_copies and self.random.random() < 0.7
        depot = f"{self.depot}-{name}" if is_copied else source.prefix.split("/")[0]
        branch = Branch(f"{depot}/{name}", self.directory / name)
        self.run_command(source, "branch", "create", source.prefix, branch.prefix)
        self.run_command(source, "clone", branch.prefix, str(branch.root))
        _, reply = self.run_command(branch, "changes", "-n", "1")
        branch.commits = [replace(source.commits[-1], number=reply["changes"][0]["number"])]
        self.branches.append(branch)

    def check_tree(self, branch: Branch, command: str, status: int, expected: Tree | None) -> None:
        """`expected` is None if the command must report a conflict."""
        self.outcomes[f"{command} {'conflict' if status else 'clean'}"] += 1
        if status == 0:
            actual = self.read_tree(branch)
            assert expected is not None, f"{command} missed a conflict: {describe_tree(actual)}"
            assert actual == expected, (
                f"{command} gave {describe_tree(actual)}, not {describe_tree(expected)}"
            )
        else:
            assert expected is None, f"{command} failed to give {describe_tree(expected)}"

    def predict_pick(self, ours: Commit, base: Commit, theirs: Commit) -> Tree | None:
        """Unlike git's, a pick moves or deletes a file whatever it is called, does not rename a
        deleted one, and leaves an added one where it is already."""
        base_tree, their_tree = dict(base.tree), dict(theirs.tree)
        shared = ((n, f.path) for n, f in base.tree.items() if n in ours.tree)
        vacated_paths = {path for name, path in shared if ours.tree[name].path == path}
        for name, file in base.tree.items():
            own, other = ours.tree.get(name), theirs.tree.get(name)
            if own and (not other or other.path != file.path):
                base_tree[name] = replace(file, path=own.path)
            elif other and not own and other.path in vacated_paths - {file.path}:
                # It replaces a file of ours, or conflicts if we have had a file at its old path.
                del base_tree[name]
            elif other and not own:
                their_tree[name] = replace(other, path=file.path)
        for name in theirs.tree.keys() & ours.tree.keys() - base.tree.keys():
            their_tree[name] = replace(theirs.tree[name], path=ours.tree[name].path)
        base_id, their_id = (self.oracle.create_commit(t, []) for t in (base_tree, their_tree))
        return self.oracle.merge_commits(ours.id, their_id, base_id)

    def run_pick(self, branch: Branch, source: Branch) -> None:
        """Cherry-pick a change of `source`, or undo one if that is `branch`."""
        if len(source.commits) < 2:
            return
        index = self.random.randrange(1, len(source.commits))
        before, after = source.commits[index - 1 : index + 1]
        if before.number == after.number or before.tree == after.tree:
            return
        if source is branch:
            command, sides = ["undo"], (after, before)
        else:
            command, sides = ["cherry-pick", source.prefix], (before, after)
        command.append(str(after.number))
        if after.is_merge and source is not branch:
            self.run_command(branch, *command, statuses="3")
            command.append("--force")
        status, _ = self.run_command(branch, *command, statuses="03")
        expected, own = self.predict_pick(branch.commits[-1], *sides), branch.get_tree()
        # A file that has the path of an absent one of the change may be that file, added independently.
        absent = (f for n, f in sides[0].tree.items() if n not in own and f != sides[1].tree.get(n))
        used_paths = {file.path for commit in branch.commits for file in commit.tree.values()}
        if status and expected and {file.path for file in absent} & used_paths:
            self.outcomes["refusals at a reused path"] += 1
        else:
            self.check_tree(branch, command[0], status, expected)
        if status == 0:
            self.save_tree(branch, [])
        else:
            self.run_command(branch, "sync", "--exact")

    def run_restore(self, branch: Branch) -> None:
        commit, directory = self.random.choice(branch.commits), self.random.choice([".", "e"])
        expected = dict(branch.get_tree())
        for name in expected.keys() | commit.tree.keys():
            own, former = expected.get(name), commit.tree.get(name)
            if former and (directory == "." or former.path.startswith("e/")):
                expected[name] = former
            elif own and (directory == "." or own.path.startswith("e/")):
                del expected[name]
                # A file that was moved into the directory stays there, unless its path is needed.
                if former and all(file.path != own.path for file in commit.tree.values()):
                    expected[name] = replace(former, path=own.path)
        if expected != branch.get_tree() and not has_collision(expected):
            self.run_command(branch, "restore", directory, "--change", str(commit.number))
            self.check_tree(branch, "restore", 0, expected)
            self.save_tree(branch, [])

    def resolve_conflicts(self, branch: Branch, report: Json) -> None:
        while conflicts := report["conflicts"]:
            path, side = (
                self.random.choice(conflicts)["path"],
                self.random.choice(["ours", "theirs"]),
            )
            _, report = self.run_command(branch, "resolve", path, "--take", side)

    def prepare_merge(self, branch: Branch, source: Branch) -> list[str]:
        """Merge into the working files, and return the id of the commit that a save merges."""
        ours, theirs = branch.commits[-1], source.commits[-1]
        unmerged_ids = self.oracle.list_unmerged_commits(theirs.id, ours.id)
        _, reply = self.run_command(
            branch, "changes", source.prefix, "--unmerged-into", branch.prefix
        )
        listed = {change["number"] for change in reply["changes"]} - {source.commits[0].number}
        assert listed == {c.number for c in source.commits[1:] if c.id in unmerged_ids}
        expected = self.oracle.merge_commits(ours.id, theirs.id)
        preview = self.run_command(branch, "merge", source.prefix, "--dry-run", statuses="03")
        status, report = self.run_command(branch, "merge", source.prefix, statuses=str(preview[0]))
        assert report["conflicts"] == preview[1]["conflicts"]
        self.log.append(f"  {report['conflicts']}")
        bases = self.oracle.list_bases(ours.id, theirs.id)
        self.outcomes["several bases"] += len(bases) > 1
        # Where the bases conflict, git takes one side's path or binary file, and we ask again.
        pairs = combinations(bases, 2)
        if status and expected and any(not self.oracle.merge_commits(*pair) for pair in pairs):
            self.outcomes["refusals after conflicting bases"] += 1
        else:
            self.check_tree(branch, "merge", status, expected)
        if report["is_up_to_date"]:
            return []
        self.resolve_conflicts(branch, report)
        return [theirs.id]

    def run_merge(self, branch: Branch, source: Branch, is_crossed: bool) -> None:
        merges = [(branch, self.prepare_merge(branch, source))]
        if is_crossed:
            merges.append((source, self.prepare_merge(source, branch)))
        for destination, merged_ids in merges:
            self.save_tree(destination, merged_ids)

    def run_other_command(self, branch: Branch, source: Branch, tree: Tree) -> None:
        """Run a command beside an unsaved merge with the result `tree`, and update that."""
        name = self.random.choice(sorted(tree))
        path, kind = tree[name].path, self.random.choice(["mv", "rm", "other", "other", "other"])
        if kind == "mv" and (new_path := self.choose_free_path(tree, set())):
            self.run_command(branch, "mv", path, new_path)
            tree[name] = replace(tree[name], path=new_path)
        elif kind == "rm" and len(tree) > 2:
            self.run_command(branch, "rm", "--force", tree.pop(name).path)
        else:
            commands = [
                ["status"],
                ["sync"],
                ["sync", "--change", str(branch.commits[-1].number)],
                ["switch", source.prefix],
                ["merge", source.prefix, "--dry-run"],
                ["resolve", path],
                ["tag", "create", self.create_name(f"{branch.prefix}-tag")],
            ]
            self.run_command(branch, *self.random.choice(commands), statuses="013")
            self.run_command(branch, "sync")
        self.check_tree(branch, "other command", 0, tree)

    def run_delayed_merge(self, branch: Branch, source: Branch) -> None:
        """Run other commands between `merge` and `save`, which must store all of it or nothing."""
        merged_ids = self.prepare_merge(branch, source)
        tree, saved_tree = self.read_tree(branch), branch.get_tree()
        edited = [
            file.path
            for name, file in sorted(tree.items())
            if name in saved_tree
            and saved_tree[name].path == file.path
            and saved_tree[name] != file
        ]
        if edited and self.random.random() < 0.3:
            path = self.random.choice(edited)
            self.run_command(branch, "save", "-m", "part", path, statuses="13")
            self.run_command(branch, "revert", path)
            # The reversal of its only file ends a merge.
            _, report = self.run_command(branch, "save", "-m", "rest", statuses="013")
            assert not report.get("changes")
            self.run_command(branch, "merge", "--abort", statuses="01")
            self.check_tree(branch, "abort", 0, saved_tree)
            return
        for _ in range(3 if merged_ids and tree else 0):
            self.run_other_command(branch, source, tree)
        self.save_tree(branch, merged_ids, "--trust-parents")
        clone = Branch(branch.prefix, self.directory / self.create_name("clone"))
        self.run_command(branch, "clone", branch.prefix, str(clone.root))
        self.check_tree(clone, "delayed save", 0, tree)

    def run_switch(self, branch: Branch) -> None:
        """Exchange the workspaces of two branches, so that later steps run in switched ones."""
        other = self.random.choice(self.branches)
        branch.root, other.root = other.root, branch.root
        for switched in (branch, other):
            self.run_command(switched, "switch", switched.prefix)
            self.check_tree(switched, "switch", 0, switched.get_tree())
            assert self.run_command(switched, "status")[1]["files"] == []

    def run_steps(self, step_count: int, weights: dict[str, int]) -> None:
        for step in self.random.choices(list(weights), list(weights.values()), k=step_count):
            branch = self.random.choice(self.branches)
            others = [other for other in self.branches if other is not branch]
            if step == "edit":
                self.run_edit(branch)
            elif step == "undo":
                self.run_pick(branch, branch)
            elif step == "restore":
                self.run_restore(branch)
            elif step == "switch":
                self.run_switch(branch)
            elif step == "branch" or not others:
                if len(self.branches) < BRANCH_COUNT_MAX:
                    self.run_branch(branch)
            elif step == "delayed merge":
                self.run_delayed_merge(branch, self.random.choice(others))
            elif step == "pick":
                self.run_pick(branch, self.random.choice(others))
            else:
                self.run_merge(branch, self.random.choice(others), step == "cross")


def describe_tree(tree: Tree) -> str:
    """Return, for example, `a:F1[e3]` for the file F1 with the edit e3 at the path a."""
    descriptions = []
    for name, file in sorted(tree.items(), key=lambda item: item[1].path):
        edits = [line for line in file.content.decode().split()[1:] if "." not in line]
        descriptions.append(f"{file.path}:{name}[{','.join(edits).replace(chr(0), 'binary')}]")
    return " ".join(descriptions)
