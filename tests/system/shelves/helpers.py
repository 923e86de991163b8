"""Workspaces of named users."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import Client, Json, Node
from operations import create_user, run_cli

TEXT = b"".join(b"line %d\n" % index for index in range(40))


@dataclass
class Workspace:
    client: Client
    root: Path

    async def run_command(self, *arguments: str | Path, expected_status: int = 0) -> Json:
        return await run_cli(
            self.client, *arguments, cwd=self.root, expected_status=expected_status
        )

    async def shelve_files(self, *arguments: str) -> str:
        return str((await self.run_command("shelve", "-m", "Review", *arguments))["shelf"])

    async def save_files(self, contents: dict[str, bytes]) -> Json:
        self.write_files(contents)
        return await self.run_command("save", "-m", "Edit")

    def write_files(self, contents: dict[str, bytes]) -> None:
        for name, content in contents.items():
            path = self.root / name
            path.parent.mkdir(parents=True, exist_ok=True)
            if path.exists():
                path.chmod(path.stat().st_mode | 0o200)
            path.write_bytes(content)

    def read_files(self) -> dict[str, bytes]:
        names = (path.relative_to(self.root) for path in self.root.rglob("*") if path.is_file())
        return {str(n): (self.root / n).read_bytes() for n in names if n.parts[0] != ".deltastore"}

    async def list_unsaved_changes(self) -> list[tuple[str, str, str | None]]:
        files = (await self.run_command("status"))["files"]
        return [(file["path"], file["kind"], file.get("copied_from")) for file in files]


async def clone_workspace(
    client: Client, root: Path, *options: str, prefix: str = "game", expected_status: int = 0
) -> Workspace:
    await run_cli(client, "clone", prefix, root, *options, expected_status=expected_status)
    return Workspace(client, root)


async def join_project(node: Node, directory: Path, user: str, **grant: Any) -> Workspace:
    """Clone the depot `game` for a new user, who may write it unless grant says otherwise."""
    client = await create_user(node.client, user, **(grant or {"write": ["game"]}))
    return await clone_workspace(client, directory / f"{user}-{node.name}")


async def list_shelf_names(client: Client, *arguments: str) -> list[str]:
    shelves = (await run_cli(client, "shelf", "list", *arguments))["shelves"]
    return [shelf["name"] for shelf in shelves]


def edit_line(text: bytes, index: int, replacement: bytes) -> bytes:
    return text.replace(b"line %d\n" % index, replacement + b"\n")
