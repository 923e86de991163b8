"""The client."""

from __future__ import annotations

import json
import os
import shutil
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from http.client import HTTPResponse
from pathlib import Path
from typing import Any, BinaryIO

from blake3 import blake3

from . import errors, records
from ._transport import NETWORK_ERRORS, Transport, build_target
from .records import Json, ListedFile, Tag, TagEntry, Version

_CHUNK_BYTES = 1 << 20
_PAGE_LENGTH = 10_000
_LISTING_RESTART_COUNT_MAX = 8


def _get_id(version: Version | TagEntry | str) -> str:
    return version if isinstance(version, str) else version.id


def _get_file_stamp(file: BinaryIO) -> tuple[int, int, int]:
    status = os.fstat(file.fileno())
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _read_unchanged(file: BinaryIO, stamp: tuple[int, int, int]) -> Iterator[bytes]:
    """Yield the file's bytes; raise before a chunk if the file no longer has stamp."""
    for offset in range(0, stamp[0], _CHUNK_BYTES):
        try:
            file.seek(offset)
            chunk = file.read(_CHUNK_BYTES)
        except OSError as error:  # It must not pass for a network error, which is retried.
            raise errors.DeltastoreError(f"cannot read file={file.name!r}: {error}") from error
        if _get_file_stamp(file) != stamp:
            raise errors.FileChangedError(f"file={file.name!r} changed while it was read")
        yield chunk


class Client:
    """A client for one site. Threads may share it.

    urls, token and ca_file default to DELTASTORE_URL, DELTASTORE_TOKEN and DELTASTORE_CA_FILE.
    A node that is silent for timeout_s counts as failed, and a failed request is repeated at the
    other urls for retry_timeout_s.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 12.0,
        retry_timeout_s: float = 30.0,
    ) -> None:
        urls = urls or os.environ.get("DELTASTORE_URL", "")
        urls = [url for url in (urls.split(",") if isinstance(urls, str) else urls) if url.strip()]
        token = (token or os.environ.get("DELTASTORE_TOKEN", "")).strip()
        if not urls or not token:
            raise ValueError("pass urls and token, or set DELTASTORE_URL and DELTASTORE_TOKEN")
        ca_path = os.fspath(ca_file or os.environ.get("DELTASTORE_CA_FILE", "")) or None
        self._transport = Transport(urls, token, ca_path, timeout_s, retry_timeout_s)

    def save_file(
        self,
        path: str,
        source: bytes | os.PathLike[str] | str,
        *,
        parents: Iterable[Version | str],
        message: str = "",
        attributes: Mapping[str, str] | None = None,
        idempotency_key: str | None = None,
    ) -> Version:
        """Save bytes, or stream the local file that source names, and wait for two sites.

        parents=[] makes a new root, which is one more head if the file exists.
        """
        pairs = [f"{name}={value}" for name, value in (attributes or {}).items()]
        if any("=" in name for name in attributes or {}):
            raise ValueError(f"an attribute name in {pairs} contains '='")
        target = self._build_save_target(path, parents, message=message, attribute=pairs)
        if isinstance(source, bytes):
            return self._send_content(target, lambda: [source], len(source), idempotency_key)
        if not Path(source).is_file() and Path(source).exists():
            raise ValueError(f"source={source!r} is not a regular file")
        with open(source, "rb") as file:
            stamp = _get_file_stamp(file)
            return self._send_content(
                target, lambda: _read_unchanged(file, stamp), stamp[0], idempotency_key
            )

    def delete_file(
        self,
        path: str,
        *,
        parents: Iterable[Version | str],
        message: str = "",
        idempotency_key: str | None = None,
    ) -> Version:
        """Save a deletion. The history stays."""
        target = self._build_save_target(path, parents, message=message)
        headers = {"Idempotency-Key": idempotency_key or uuid.uuid4().hex}
        reply = self._transport.request_json("DELETE", target, headers=headers)
        return records.parse_version(reply)

    @staticmethod
    def _build_save_target(path: str, parents: Iterable[Version | str], **query: Any) -> str:
        if isinstance(parents, str):
            raise TypeError(f"parents={parents!r} must be a list of versions or ids")
        return build_target("files", path, parent=[_get_id(parent) for parent in parents], **query)

    def _send_content(
        self, target: str, read_chunks: Callable[[], Iterable[bytes]], size: int, key: str | None
    ) -> Version:
        hasher = blake3()
        for chunk in read_chunks():
            hasher.update(chunk)
        headers = {
            "Content-Length": str(size),
            "Deltastore-Hash": hasher.hexdigest(),
            "Idempotency-Key": key or uuid.uuid4().hex,
        }
        reply = self._transport.request_json("PUT", target, read_chunks, headers)
        return records.parse_version(reply)

    def read_chunks(
        self, path: str, version: Version | TagEntry | str | None = None
    ) -> Iterator[bytes]:
        """Yield the content of version, by default of the only head.

        A cut stream continues at another node. The last chunk is yielded only after the hash has
        matched; after HashMismatchError, discard the earlier ones.
        """
        if version is None or isinstance(version, str):
            version = self.get_version(path, version)
        target = build_target("files", path, version=version.id)
        hasher, offset = blake3(), 0
        response: HTTPResponse | None = None

        def read_next_chunk() -> bytes:
            nonlocal response
            if response is None:
                headers = {"Range": f"bytes={offset}-"} if offset else None
                response = stack.enter_context(
                    self._transport.send_once("GET", target, None, headers)
                )
            length = min(_CHUNK_BYTES, version.size - offset)
            with suppress(*NETWORK_ERRORS):
                if len(chunk := response.read(length)) == length:
                    return chunk
            stack.close()
            response = None
            raise errors.TransportError(f"the content of path={path!r} was cut after {offset=}")

        with ExitStack() as stack:
            while True:
                chunk = self._transport.run_attempts(read_next_chunk)
                hasher.update(chunk)
                offset += len(chunk)
                if offset == version.size:
                    break
                yield chunk
        if hasher.hexdigest() != version.hash:
            message = f"path={path!r} has hash={hasher.hexdigest()}, expected {version.hash}"
            raise errors.HashMismatchError(message)
        yield chunk

    def read_bytes(self, path: str, version: Version | TagEntry | str | None = None) -> bytes:
        """Return the hash-checked content of version, by default of the only head."""
        return b"".join(self.read_chunks(path, version))

    def download_file(
        self,
        path: str,
        output_path: os.PathLike[str] | str,
        version: Version | TagEntry | str | None = None,
    ) -> None:
        """Stream the content to a temporary file, check its hash, and rename it to output_path."""
        output = Path(output_path).resolve()
        if output.exists() and not output.is_file():
            raise ValueError(f"output_path={output_path!r} is not a regular file")
        temporary_path = output.with_name(f".deltastore-{uuid.uuid4().hex}.partial")
        try:
            with open(temporary_path, "xb") as file:
                file.writelines(self.read_chunks(path, version))
                file.flush()
                os.fsync(file.fileno())
            with suppress(FileNotFoundError):
                shutil.copymode(output, temporary_path)
            temporary_path.replace(output)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _get_json(self, resource: str, path: str | None = None, **query: Any) -> Json:
        return self._transport.request_json("GET", build_target(resource, path, **query))

    def get_version(self, path: str, version_id: str | None = None) -> Version:
        """Return a version's record; by default the only head, or raise MultipleHeadsError."""
        return records.parse_version(self._get_json("versions", path, version=version_id))

    def get_heads(self, path: str) -> list[Version]:
        """Return every unmerged head, deletions included; none for an unknown file."""
        try:
            return [records.parse_version(head) for head in self._get_json("heads", path)["heads"]]
        except errors.NotFoundError:
            return []

    def _read_pages(
        self, field: str, resource: str, path: str | None = None, **query: Any
    ) -> list[Json]:
        """Return field of all pages of one state, starting again if the cursor expires."""

        def read_items() -> list[Json]:
            items, cursor = [], None
            while True:
                page = self._get_json(resource, path, limit=_PAGE_LENGTH, cursor=cursor, **query)
                items += page[field]
                if (cursor := page["next_cursor"]) is None:
                    return items

        for _ in range(_LISTING_RESTART_COUNT_MAX):
            with suppress(errors.CursorExpiredError):
                return read_items()
        return read_items()

    def get_log(self, path: str) -> list[Version]:
        """Return all versions of a file, children before parents."""
        return list(map(records.parse_version, self._read_pages("versions", "log", path)))

    def list_files(self, prefix: str = "", *, includes_deleted: bool = False) -> list[ListedFile]:
        files = self._read_pages(
            "files", "list", prefix=prefix, deleted=json.dumps(includes_deleted)
        )
        return list(map(records.parse_listed_file, files))

    def create_tag(
        self,
        name: str,
        prefix: str,
        versions: Iterable[Version | TagEntry] | None = None,
        *,
        message: str = "",
    ) -> Tag:
        """Create an immutable manifest of versions, by default of the heads under prefix."""
        request: Json = {"prefix": prefix, "message": message}
        if versions is not None:
            request["entries"] = [{"path": version.path, "id": version.id} for version in versions]
        body = json.dumps(request).encode()
        # The name identifies the save: the same name and manifest are one tag.
        headers = {"Content-Type": "application/json", "Idempotency-Key": uuid.uuid4().hex}
        reply = self._transport.request_json(
            "PUT", build_target("tags", name), lambda: body, headers
        )
        return records.parse_tag(reply)

    def get_tag_entries(self, name: str, prefix: str = "") -> list[TagEntry]:
        """Return the versions of a tag that lie under prefix."""
        entries = self._get_json("tags", name, prefix=prefix)["entries"]
        return list(map(records.parse_tag_entry, entries))

    def list_tags(self) -> list[Tag]:
        return list(map(records.parse_tag, self._read_pages("tags", "tags")))
