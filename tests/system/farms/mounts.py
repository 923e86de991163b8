"""Control of `deltastore mount` processes, and of the file systems that the tests put around them."""

import asyncio
import errno
import json
import os
import stat
import subprocess
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

import pytest

from cluster import Client, Json, compute_hash, find_binary
from operations import run_cli


def run_program(*arguments: str | Path, expected_status: int = 0, cwd: Path | None = None) -> str:
    """Return the stdout and stderr of a program. Nothing else needs the event loop meanwhile."""
    result = subprocess.run(
        arguments, cwd=cwd, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )
    assert result.returncode == expected_status, result.stdout
    return result.stdout


@dataclass
class Mount:
    directory: Path
    process: asyncio.subprocess.Process
    log_path: Path
    document: Json

    def read_log(self) -> str:
        return self.log_path.read_text()

    async def update_tree(self, *arguments: str, expected_status: int = 0) -> Json:
        arguments = ("mount", "--update", str(self.directory), *arguments)
        return await run_cli(None, *arguments, expected_status=expected_status)


@asynccontextmanager
async def open_mount(
    client: Client,
    prefix: str,
    directory: Path,
    *arguments: str,
    launcher: tuple[str, ...] = (),
    **variables: str,
) -> AsyncIterator[Mount]:
    """Mount prefix. On exit, SIGTERM must unmount it, unless the test has ended the process."""
    variables |= {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token or ""}
    with NamedTemporaryFile() as log:
        process = await asyncio.create_subprocess_exec(
            *(launcher or [find_binary()]),
            *("--json", "mount", prefix, directory, *arguments),
            env=os.environ | variables,
            stdout=subprocess.PIPE,
            stderr=log,
        )
        try:
            assert process.stdout is not None
            document = json.loads(await process.stdout.readline())
            assert "error" not in document, document
            yield Mount(directory, process, Path(log.name), document)
            if process.returncode is None:
                process.terminate()
                assert await process.wait() == 0
                assert list(directory.iterdir()) == []
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
                with suppress(AssertionError):
                    run_program("umount", "--lazy", directory)
            print(Path(log.name).read_text())


@contextmanager
def mount_file_system(directory: Path, *arguments: str | Path) -> Iterator[Path]:
    directory.mkdir(exist_ok=True)
    run_program("mount", *arguments, directory)
    try:
        yield directory
    finally:
        run_program("umount", "--lazy", directory)


def describe_tree(root: Path) -> dict[str, tuple[int, Any]]:
    """Return the mode of each entry, with a file's size and hash or a link's target."""
    entries: dict[str, tuple[int, Any]] = {}
    for directory, subdirectories, files in os.walk(root):
        subdirectories[:] = set(subdirectories) - {".deltastore"}
        for path in (Path(directory, name) for name in (*subdirectories, *files)):
            status, value = path.lstat(), None
            if stat.S_ISREG(status.st_mode):
                value = f"{status.st_size} {compute_hash(path.read_bytes())}"
            elif stat.S_ISLNK(status.st_mode):
                value = os.readlink(path)
            entries[str(path.relative_to(root))] = (status.st_mode, value)
    return entries


def check_errno(action: Callable[[], Any], *expected: int) -> None:
    with pytest.raises(OSError) as raised:
        action()
    assert raised.value.errno in (expected or [errno.EIO])


def drop_cached_pages(path: Path) -> None:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def create_workspace(
    client: Client, prefix: str, directory: Path, files: dict[str, bytes]
) -> Path:
    directory.mkdir()
    await run_cli(client, "init", prefix, cwd=directory)
    write_files(directory, files)
    return directory


def write_files(directory: Path, files: dict[str, bytes]) -> None:
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


async def save_workspace(client: Client, workspace: Path) -> None:
    await run_cli(client, "save", "-m", "Change files", cwd=workspace)
