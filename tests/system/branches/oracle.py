"""Git as the oracle of merges by file identity.

A commit has two blobs for each file, `ID.content` and `ID.path`. So git merges renames exactly,
without inferring them, and chooses the merge bases itself.
"""

import io
import subprocess
import tarfile
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class File:
    path: str
    content: bytes


# By the id of the file, which is also the first line of its content.
Tree = dict[str, File]


def are_colliding(left: str, right: str) -> bool:
    return f"{left}/".startswith(f"{right}/") or f"{right}/".startswith(f"{left}/")


def has_collision(tree: Tree) -> bool:
    paths = [file.path for file in tree.values()]
    return any(are_colliding(a, b) for index, a in enumerate(paths) for b in paths[:index])


class Oracle:
    def __init__(self, directory: Path) -> None:
        self.directory, self.commit_count = directory, 0
        directory.mkdir()
        self.run_git("init", "--bare", "--quiet")

    def run_git(self, *arguments: str, stdin: bytes = b"") -> bytes:
        command = ["git", "--git-dir", str(self.directory), *arguments]
        result = subprocess.run(command, input=stdin, capture_output=True, check=False)
        assert result.returncode in (0, 1), result.stderr.decode()
        return result.stdout

    def create_commit(self, tree: Tree, parents: list[str]) -> str:
        self.commit_count += 1
        lines = [f"commit refs/heads/{self.commit_count}", "mark :1"]
        lines += [f"committer oracle <> {self.commit_count} +0000", "data 0"]
        lines += [f"{'merge' if index else 'from'} {id_}" for index, id_ in enumerate(parents)]
        stream = "\n".join([*lines, "deleteall", ""]).encode()
        for name, file in tree.items():
            # The padding keeps git from taking one file's path for a rename of another's.
            path = f"\0{name}\n" * 100 + file.path
            for suffix, blob in (("content", file.content), ("path", path.encode())):
                stream += f"M 644 inline {name}.{suffix}\ndata {len(blob)}\n".encode() + blob
        output = self.run_git("fast-import", "--quiet", stdin=stream + b"\nget-mark :1\n")
        return output.decode().strip()

    def merge_commits(self, ours: str, theirs: str, base: str | None = None) -> Tree | None:
        """Return the merged tree, or None if it has a conflict."""
        options = ["--name-only", "--no-messages"]
        options += ["--merge-base", base] if base else []
        tree_id, *conflicts = self.run_git("merge-tree", *options, ours, theirs).decode().split()
        if conflicts:
            return None
        blobs = {}
        with tarfile.open(fileobj=io.BytesIO(self.run_git("archive", tree_id))) as archive:
            for member in archive:
                reader = archive.extractfile(member)
                blobs[member.name] = reader.read() if reader else b""
        names = {name.split(".")[0] for name in blobs}
        if len(blobs) != 2 * len(names):
            return None
        paths = {name: blobs[f"{name}.path"].decode().split()[-1] for name in names}
        tree = {name: File(path, blobs[f"{name}.content"]) for name, path in paths.items()}
        return None if has_collision(tree) else tree

    def list_unmerged_commits(self, source: str, destination: str) -> set[str]:
        return set(self.run_git("rev-list", source, f"^{destination}").decode().split())

    def list_bases(self, left: str, right: str) -> list[str]:
        return self.run_git("merge-base", "--all", left, right).decode().split()
