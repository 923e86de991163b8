"""The fork ids that replies have named, with which a second cluster refuses a request.

They are the names of empty files in a directory that the command line shares.
"""

from __future__ import annotations

import re
from contextlib import suppress
from pathlib import Path

from ._login import get_config_directory
from .errors import DeltastoreError

HEADER_NAME = "Deltastore-Fork"
_ID_PATTERN = re.compile("[0-9a-f]{16}-[0-9]{1,9}-[0-9a-f]{16}")
# The newest ids that are read, which bounds the header.
_STORED_ID_COUNT_MAX = 32


class Forks:
    """Threads may share an instance."""

    def __init__(self) -> None:
        self._directory: Path | None = None
        self._ids: frozenset[str] = frozenset()
        # Path.home raises RuntimeError for a user without a home directory.
        with suppress(OSError, RuntimeError):
            self._directory = get_config_directory() / "forks"
            files = [file for file in self._directory.iterdir() if _ID_PATTERN.fullmatch(file.name)]
            files.sort(key=lambda file: file.stat().st_mtime)
            self._ids = frozenset(file.name for file in files[-_STORED_ID_COUNT_MAX:])

    def build_headers(self) -> dict[str, str]:
        return {HEADER_NAME: ",".join(self._ids)} if self._ids else {}

    def record_id(self, fork_id: str) -> None:
        if fork_id in self._ids or not _ID_PATTERN.fullmatch(fork_id):
            return
        self._ids |= {fork_id}
        # The request has had its effect, so a read-only directory must not fail it.
        with suppress(OSError):
            if self._directory:
                self._directory.mkdir(parents=True, exist_ok=True)
                (self._directory / fork_id).touch()

    def add_remedy(self, error: DeltastoreError) -> DeltastoreError:
        """Add to a refusal because of a fork id the file that holds it."""
        for fork_id in self._ids:
            if self._directory and f"fork={fork_id}," in str(error):
                file = str(self._directory / fork_id)
                error.args = (f"{error}: delete {file=}, and create a new Client",)
        return error
