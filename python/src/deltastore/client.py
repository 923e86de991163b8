"""The client."""

from __future__ import annotations

import json
import os
import shutil
import unicodedata
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import replace
from datetime import datetime
from http.client import HTTPResponse
from itertools import islice
from pathlib import Path
from typing import Any

from blake3 import blake3

from . import errors, records
from ._login import read_login
from ._source import CHUNK_BYTES, open_source
from ._staging import compute_parent_work, stage_entries
from ._transport import NETWORK_ERRORS, Transport, build_target
from .records import (
    Branch,
    Change,
    ChangeEntry,
    FileDifference,
    Json,
    ListedFile,
    Lock,
    LockGrant,
    Purge,
    PurgePreview,
    Tag,
    TagEntry,
    Version,
)

_PAGE_LENGTH = 10_000
_FOLLOW_WAIT_MS = 5000
# A node may have to wait for a content from another site. Each timeout selects the next value.
_READ_WORK_BYTES = (0, 32 << 20, 256 << 20, 2 << 30)
_STAGING_RESTART_COUNT_MAX = 3
_LISTING_RESTART_COUNT_MAX = 8
_LINK_ATTRIBUTE = "symbolic_link"
# `import git` marks single versions with the first five, and new content is no link's target.
_UNINHERITED_ATTRIBUTES = (
    "git_commit",
    "git_merge",
    "git_prefix",
    "git_branch_point",
    "merge_time",
    _LINK_ATTRIBUTE,
)


def _format_directory(prefix: str) -> str:
    """Return prefix with a final "/", since the HTTP API also matches a part of a segment."""
    return f"{prefix.removesuffix('/')}/" if prefix else ""


def _has_whole_segments(prefix: str, path: str) -> bool:
    """Return whether a path that starts with prefix, in any case, is that file or lies under it."""
    # Case folding keeps the length of a normalized text.
    prefix, path = (unicodedata.normalize("NFC", text) for text in (prefix, path))
    return prefix[-1:] in ("", "/") or path[len(prefix) :][:1] in ("", "/")


def _build_path_query(prefix: str) -> Json:
    """Return the query that selects a depot, a directory or a file."""
    prefix = prefix if "/" in prefix else _format_directory(prefix)
    return {"prefix": prefix, "whole_segments": "true"}


def _check_complete(reply: Json) -> None:
    if reply.get("is_partial") or reply.get("hidden_count"):
        raise errors.ForbiddenError(
            "the token may not read all of this tree; pass a prefix that it may read wholly"
        )


def _read_under_prefix(prefix: str, read_items: Callable[[str, bool], list[Json]]) -> list[Json]:
    """Return the results of read_items for the directory prefix and the file of that name.

    The second argument of read_items tells it to accept a reply that the token's rights have filtered.
    """
    text, directory = _build_path_query(prefix)["prefix"], _format_directory(prefix)
    files = []
    if text != directory:
        # The token may read the file and the directory, but not every path that starts with text.
        with suppress(errors.ForbiddenError):
            return [i for i in read_items(text, False) if _has_whole_segments(prefix, i["path"])]
        with suppress(errors.ForbiddenError):
            items = [i for i in read_items(text, True) if _has_whole_segments(prefix, i["path"])]
            files = [item for item in items if item["path"].count("/") == text.count("/")]
    return [*files, *read_items(directory, False)]


def _check_tag_covers(reply: Json, prefix: str) -> None:
    """Raise if the tag of reply omits a part of prefix."""
    directory = unicodedata.normalize("NFC", _format_directory(prefix)).casefold()
    includes = reply.get("includes", [])
    is_included = directory.startswith(tuple(map(str.casefold, includes)))
    if prefix and reply["tag"]["is_partial"] and not is_included:
        raise errors.InvalidRequestError(
            f"tag={reply['tag']['name']!r} has only {includes=}, not all of {prefix=}"
        )


class Client:
    """A client for one site. Threads may share it.

    urls, token and ca_file default to DELTASTORE_URL, DELTASTORE_TOKEN and DELTASTORE_CA_FILE, and
    then to what `deltastore login` stored.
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
        login = {} if urls and token else read_login(urls)
        urls, token = urls or login.get("urls"), token or login.get("token")
        if not urls or not token:
            raise ValueError(
                "pass urls and token, set DELTASTORE_URL and DELTASTORE_TOKEN, "
                "or run `deltastore login`"
            )
        ca_pem = login.get("ca_certificate_pem")
        if ca_file := ca_file or os.environ.get("DELTASTORE_CA_FILE", "").strip():
            ca_pem = Path(ca_file).read_text(encoding="ascii", errors="replace")
        self._transport = Transport(urls, token, ca_pem, timeout_s, retry_timeout_s)

    def _inherit_attributes(self, path: str, parents: Sequence[Version | str]) -> dict[str, str]:
        """Return the attributes of the first parent that also describe an edit of it."""
        if not (parent_ids := records.get_parent_ids(parents)):
            return {}
        parent = parents[0]
        try:
            parent = (
                parent if isinstance(parent, Version) else self.get_version(path, parent_ids[0])
            )
        except errors.NotFoundError:
            # The save names the cause.
            return {}
        return {n: v for n, v in parent.attributes.items() if n not in _UNINHERITED_ATTRIBUTES}

    def save_file(
        self,
        path: str,
        source: bytes | os.PathLike[str] | str,
        *,
        parents: Iterable[Version | str],
        message: str = "",
        attributes: Mapping[str, str] | None = None,
        idempotency_key: str | None = None,
        force: bool = False,
        origin: records.Origin | None = None,
    ) -> Version:
        """Save bytes, or stream the local file that source names, and wait for two sites.

        parents=[] makes a new root, which is one more head if the file exists. Without force,
        another user's exclusive lock raises LockedError. attributes default to the first parent's.
        """
        parents = parents if isinstance(parents, str) else list(parents)
        if attributes is None:
            attributes = self._inherit_attributes(path, parents)
        pairs = [f"{name}={value}" for name, value in attributes.items()]
        if any("=" in name for name in attributes):
            raise ValueError(f"an attribute name in {pairs} contains '='")
        target = self._build_save_target(
            path, parents, message=message, attribute=pairs, origin=origin
        )
        with open_source(source) as content:
            headers = {
                "Content-Length": str(content.size),
                "Deltastore-Hash": content.compute_hash(),
                "Idempotency-Key": idempotency_key or uuid.uuid4().hex,
            }
            reply = self._transport.request_save(
                "PUT", target, content.read_chunks, headers, force, compute_parent_work(parents)
            )
        return records.parse_version(reply)

    def save_change(
        self,
        entries: Iterable[ChangeEntry],
        *,
        message: str = "",
        idempotency_key: str | None = None,
        force: bool = False,
    ) -> list[Version]:
        """Save and delete files of one depot atomically, and return their versions by path."""
        entries, key = list(entries), idempotency_key or uuid.uuid4().hex
        for index, entry in enumerate(entries):
            if entry.attributes is None and entry.source is not None:
                copied = entry.source if isinstance(entry.source, Version) else entry.copied_from
                bases = [copied] if copied else entry.parents
                attributes = self._inherit_attributes(entry.path, bases)
                if isinstance(entry.source, Version) and _LINK_ATTRIBUTE in entry.source.attributes:
                    attributes[_LINK_ATTRIBUTE] = entry.source.attributes[_LINK_ATTRIBUTE]
                entries[index] = replace(entry, attributes=attributes)

        def stage_and_commit() -> list[Version]:
            documents, work_bytes = stage_entries(self._transport, entries)
            request = {"message": message, "entries": documents}
            body, target = json.dumps(request).encode(), build_target("changes")
            headers = {"Content-Type": "application/json", "Idempotency-Key": key}
            reply = self._transport.request_save(
                "POST", target, lambda: body, headers, force, work_bytes
            )
            return list(map(records.parse_version, reply["versions"]))

        for _ in range(_STAGING_RESTART_COUNT_MAX):
            with suppress(errors.ReceiptExpiredError):
                return stage_and_commit()
        return stage_and_commit()

    def delete_file(
        self,
        path: str,
        *,
        parents: Iterable[Version | str],
        message: str = "",
        idempotency_key: str | None = None,
        force: bool = False,
    ) -> Version:
        """Save a deletion. The history stays."""
        target = self._build_save_target(path, parents, message=message)
        headers = {"Idempotency-Key": idempotency_key or uuid.uuid4().hex}
        reply = self._transport.request_save("DELETE", target, lambda: None, headers, force)
        return records.parse_version(reply)

    @staticmethod
    def _build_save_target(path: str, parents: Iterable[Version | str], **query: Any) -> str:
        return build_target("files", path, parent=records.get_parent_ids(parents), **query)

    def _send_json(self, method: str, target: str, request: Json, key: str | None = None) -> Json:
        body = json.dumps(request).encode()
        headers = {"Content-Type": "application/json", "Idempotency-Key": key or uuid.uuid4().hex}
        return self._transport.request_json(method, target, lambda: body, headers)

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
        work_sizes = list(_READ_WORK_BYTES)

        def extend_timeout() -> bool:
            if has_longer := len(work_sizes) > 1:
                del work_sizes[0]
            return has_longer

        def read_next_chunk() -> bytes:
            nonlocal response
            if response is None:
                headers = {"Range": f"bytes={offset}-"} if offset else None
                response = stack.enter_context(
                    self._transport.send_once("GET", target, None, headers, work_sizes[0])
                )
            length = min(CHUNK_BYTES, version.size - offset)
            with suppress(*NETWORK_ERRORS):
                if len(chunk := response.read(length)) == length:
                    return chunk
            stack.close()
            response = None
            raise errors.TransportError(f"the content of path={path!r} was cut after {offset=}")

        with ExitStack() as stack:
            while True:
                chunk = self._transport.run_attempts(read_next_chunk, None, extend_timeout)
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
        self,
        field: str,
        resource: str,
        path: str | None = None,
        accepts_partial: bool = False,
        **query: Any,
    ) -> list[Json]:
        """Return field of all pages of one state, starting again if the cursor expires."""

        def read_items() -> list[Json]:
            items, cursor = [], None
            while True:
                page = self._get_json(resource, path, limit=_PAGE_LENGTH, cursor=cursor, **query)
                if not accepts_partial:
                    _check_complete(page)
                items += records.join_changes(page, field)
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
        """Return the files under the directory prefix, after the file of that name if it exists."""
        directory, deleted = _format_directory(prefix), json.dumps(includes_deleted)
        files = self._read_pages("files", "list", prefix=directory, deleted=deleted)
        heads = []
        # The right to read a directory does not include the file of that name.
        with suppress(errors.ForbiddenError):
            heads = self.get_heads(prefix) if prefix != directory else []
        paths = [head.path for head in heads if includes_deleted or not head.deleted]
        named_files = [ListedFile(path, tuple(heads)) for path in paths[:1]]
        return [*named_files, *map(records.parse_listed_file, files)]

    def create_tag(
        self,
        name: str,
        prefix: str,
        versions: Iterable[Version | TagEntry] | None = None,
        *,
        message: str = "",
    ) -> Tag:
        """Create an immutable manifest of versions, by default of the heads under prefix."""
        request: Json = {"prefix": _format_directory(prefix), "message": message}
        if versions is not None:
            request["entries"] = [{"path": version.path, "id": version.id} for version in versions]
        return records.parse_tag(self._send_json("PUT", build_target("tags", name), request))

    def get_tag_entries(self, name: str, prefix: str = "") -> list[TagEntry]:
        """Return the versions of a tag that lie under prefix, which a partial tag must cover."""

        def read_entries(text: str, accepts_partial: bool) -> list[Json]:
            reply = self._get_json("tags", name, prefix=text)
            if not accepts_partial:
                _check_complete(reply)
            _check_tag_covers(reply, prefix)
            return list(reply["entries"])

        return list(map(records.parse_tag_entry, _read_under_prefix(prefix, read_entries)))

    def list_tags(self) -> list[Tag]:
        return list(map(records.parse_tag, self._read_pages("tags", "tags")))

    def list_changes(
        self,
        prefix: str,
        *,
        after: int = 0,
        author: str | None = None,
        since: datetime | None = None,
        limit: int | None = None,
    ) -> list[Change]:
        """Return the changes under prefix, newest first, with every save of this site so far."""
        since_text = since and since.astimezone().isoformat()
        query: Json = _build_path_query(prefix) | {
            "after": after,
            "author": author,
            "since": since_text,
        }

        def read_changes(before: int | None) -> Iterator[Json]:
            while before is not None:
                page = self._get_json("changes", before=before, limit=limit, **query)
                yield from page["changes"]
                before = page["next"]

        last_number = self._get_json("position", prefix=query["prefix"])["number"]
        return list(map(records.parse_change, islice(read_changes(last_number + 1), limit)))

    def _fetch_digest(self, prefix: str, number: int) -> str:
        """Return the digest of the log at number, or raise NotFoundError."""
        if number == 0:
            return ""
        return str(self._get_json("position", prefix=prefix, change=number)["digest"])

    def follow_changes(self, prefix: str, *, after: int) -> Iterator[Change]:
        """Yield each complete change under prefix with a number above after, without end.

        Raise NotFoundError if a restore has removed the last number, or has given it out again.
        """
        query: Json = _build_path_query(prefix) | {
            "oldest_first": "true",
            "wait_ms": _FOLLOW_WAIT_MS,
        }
        digest = self._fetch_digest(query["prefix"], after)
        while True:
            page = self._get_json("changes", after=after, **query)
            if self._fetch_digest(query["prefix"], after) != digest:
                message = f"number={after} now names another change, as after a restore"
                raise errors.NotFoundError(message)
            if (number := page["next"] or page["last_number"]) > after:
                after, digest = number, self._fetch_digest(query["prefix"], number)
            changes = map(records.parse_change, page["changes"])
            yield from (change for change in changes if not change.is_incomplete)

    def get_change_versions(self, prefix: str, change: int | str) -> list[Version]:
        """Return the versions under prefix of the change with this number or id."""

        def read_versions(text: str, accepts_partial: bool) -> list[Json]:
            with suppress(errors.NotFoundError):
                name = str(change)
                return self._read_pages("versions", "changes", name, accepts_partial, prefix=text)
            return []

        versions = _read_under_prefix(prefix, read_versions)
        if not versions:
            raise errors.NotFoundError(
                f"{change=} does not exist, or has no version under {prefix=}"
            )
        return list(map(records.parse_version, versions))

    def get_change_number(self, prefix: str, *, at: datetime | None = None) -> int:
        """Return the depot's number at a past time, by default with every save of this site."""
        time_text, directory = at and at.astimezone().isoformat(), _format_directory(prefix)
        return int(self._get_json("position", prefix=directory, at=time_text)["number"])

    def get_tree(self, prefix: str, number: int) -> list[ListedFile]:
        """Return the files under prefix at a change number. A file's newest head is its last."""

        def read_files(text: str, accepts_partial: bool) -> list[Json]:
            return self._read_pages(
                "files", "tree", None, accepts_partial, prefix=text, number=number
            )

        return list(map(records.parse_listed_file, _read_under_prefix(prefix, read_files)))

    def compare_trees(self, prefix: str, old: int | str, new: int | str) -> list[FileDifference]:
        """Return the files under prefix that differ between two numbers or tags."""
        directory = _format_directory(prefix)
        query: Json = {}
        covered_prefixes = set()
        for side, tree in (("from", old), ("to", new)):
            is_tag = isinstance(tree, str)
            selector: Json = {"tag" if is_tag else "number": tree}
            base = self._get_json("tree/base", prefix=directory, **selector)
            _check_complete(base)
            if is_tag:
                _check_tag_covers(base["tag"], prefix)
            tag_prefix = base["tag"]["tag"]["prefix"] if is_tag else ""
            covered = max(directory, tag_prefix, key=len)
            covered_prefixes.add(unicodedata.normalize("NFC", covered).casefold())
            query[f"{side}_tag" if is_tag else side] = tree
        if len(covered_prefixes) > 1:
            raise errors.InvalidRequestError(
                f"a tag has only prefix={max(covered_prefixes, key=len)!r}, not all of {prefix=}"
            )

        def read_files(text: str, accepts_partial: bool) -> list[Json]:
            return self._read_pages("files", "diff", None, accepts_partial, prefix=text, **query)

        differences = map(records.parse_difference, _read_under_prefix(prefix, read_files))
        return sorted(differences, key=lambda difference: difference.path.casefold())

    def create_branch(
        self,
        source: str,
        destination: str,
        *,
        number: int | None = None,
        message: str = "",
        takes_newest: bool = False,
        idempotency_key: str | None = None,
    ) -> Branch:
        """Make destination, a new directory of the same depot, inherit source at number.

        number defaults to get_change_number. A conflict in source raises MultipleHeadsError,
        unless takes_newest selects its newest head. An equal branch without saves is returned.
        """
        request = {
            "source": source,
            "destination": destination,
            "number": number,
            "message": message,
            "takes_newest": takes_newest,
        }
        reply = self._send_json("POST", build_target("branches"), request, idempotency_key)
        return records.parse_branch(reply["branch"])

    def list_branches(self, prefix: str = "") -> list[Branch]:
        """Return the branches that lie under the directory prefix or contain it, oldest first."""
        reply = self._get_json("branches", prefix=_format_directory(prefix))
        return list(map(records.parse_branch, reply["branches"]))

    def lock_files(self, *paths: str, workspace: str) -> LockGrant:
        """Lock all paths for this user in workspace, or raise LockedError and lock none."""
        request = {"paths": paths, "workspace": workspace}
        reply = self._send_json("POST", build_target("locks"), request)
        return LockGrant(paths, reply["grant"], reply["number"])

    def unlock_files(self, grant: LockGrant, *, saved: Version | None) -> None:
        """Release the locks. The next holder gets saved, the last version saved under them."""
        locks = [{"path": path, "grant": grant.id} for path in grant.paths]
        request = {"locks": locks, "saved_change": saved and saved.change}
        self._send_json("POST", build_target("locks", "release"), request)

    def list_locks(self, prefix: str) -> list[Lock]:
        """Return the locks under the directory prefix, or on the file of that name."""
        locks = self._read_pages("locks", "locks", prefix=prefix)
        locks = [lock for lock in locks if _has_whole_segments(prefix, lock["path"])]
        return list(map(records.parse_lock, locks))

    def preview_purge(self, path: str, versions: Iterable[Version | str]) -> PurgePreview:
        """Search every depot for the versions that purge_versions would erase."""
        request: Json = {"path": path, "versions": records.get_parent_ids(versions)}
        erased: list[Version] = []
        other_copies: list[Version] = []
        missing_sites: list[str] = []
        while True:
            page = self._send_json("POST", build_target("purges", "preview"), request)
            erased += map(records.parse_version, page["versions"])
            other_copies += map(records.parse_version, page["other_copies"])
            missing_sites += page.get("missing_sites", ())
            request["cursor"] = page["next_cursor"]
            if request["cursor"] is None:
                return PurgePreview(tuple(erased), tuple(other_copies), tuple(missing_sites))

    def purge_versions(self, path: str, versions: Iterable[Version | str], *, reason: str) -> Purge:
        """Erase the contents of versions at every site, for good. It needs the admin right.

        Repeat it until the result has no unconfirmed_nodes.
        """
        request = {"path": path, "versions": records.get_parent_ids(versions), "reason": reason}
        return records.parse_purge(self._send_json("POST", build_target("purges"), request))

    def list_purges(self) -> list[Purge]:
        return list(map(records.parse_purge, self._get_json("purges")["purges"]))
