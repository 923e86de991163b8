"""Sending the contents of a change ahead of its commit."""

from __future__ import annotations

import json
import struct
import uuid
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate

from . import errors
from ._source import Source, open_source
from ._transport import NETWORK_ERRORS, Transport, build_target
from .records import ChangeEntry, Json, Version, get_parent_ids

_FRAME_CONTENT_BYTES_MAX = 4 << 20
_BATCH_BYTES = 8 << 20
_BATCH_FRAME_COUNT = 1024
_BATCH_DECREASE_DIVISOR = 4
_BATCH_INCREASE_DIVISOR = 2
# A node gets as much time to rebuild this many bytes as to transfer one.
_REBUILD_SPEED_FACTOR = 16


def compute_parent_work(parents: Sequence[Version | str]) -> int:
    """Return the work_bytes for the rebuild of the first parent, if its size is known."""
    sizes = (parent.size for parent in parents[:1] if isinstance(parent, Version))
    return sum(sizes) // _REBUILD_SPEED_FACTOR


def _refer_to_version(version: Version) -> Json:
    return {"path": version.path, "id": version.id}


def _encode_frame(header: Json, payload: bytes) -> bytes:
    text = json.dumps(header).encode()
    return struct.pack("<II", len(text), len(payload)) + text + payload


def _send_frames(transport: Transport, frames: bytes, work_bytes: int = 0) -> list[Json]:
    reply = transport.send_for_json("POST", build_target("stage"), frames, None, work_bytes)
    results: list[Json] = reply["results"]
    for result in results:
        if "failure" in result:
            raise errors.convert_reply(result["failure"])
    return results


class _FrameQueue:
    """Sends frames in batches, which shrink after a cut so that they end between two resets."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._frames: list[bytes] = []
        self._byte_count = 0
        self._limit_bytes = _BATCH_BYTES

    def add_frame(self, frame: bytes) -> list[Json]:
        """Return the receipts of the earlier frames, if frame begins another batch."""
        is_full = self._byte_count > _BATCH_BYTES or len(self._frames) == _BATCH_FRAME_COUNT
        receipts = self.flush_frames() if is_full else []
        self._frames.append(frame)
        self._byte_count += len(frame)
        return receipts

    def flush_frames(self) -> list[Json]:
        receipts: list[Json] = []
        while self._frames:
            receipts += self._transport.run_attempts(self._send_batch)
        return receipts

    def _send_batch(self) -> list[Json]:
        offsets = list(accumulate(map(len, self._frames[:-1]), initial=0))
        frame_count = bisect_right(offsets, self._limit_bytes)
        body = b"".join(self._frames[:frame_count])
        try:
            receipts = _send_frames(self._transport, body)
        except NETWORK_ERRORS as error:
            self._limit_bytes = len(body) // _BATCH_DECREASE_DIVISOR
            if frame_count == 1 or isinstance(error, TimeoutError):
                raise
            # The retry timeout starts only when the batch cannot shrink.
            return []
        self._limit_bytes += len(body) // _BATCH_INCREASE_DIVISOR
        self._byte_count -= len(body)
        del self._frames[:frame_count]
        return receipts


def _stage_upload(transport: Transport, header: Json, content: Source) -> list[Json]:
    upload_id = uuid.uuid4().hex
    query = {"path": header["path"], "parent": header["parent"], "size": content.size}
    if source := header.get("copied_from"):
        query |= {"copy_path": source["path"], "copy_version": source["id"]}

    def upload_and_stage() -> list[Json]:
        upload = transport.send_for_json("PUT", build_target("uploads", upload_id, **query))
        # After a lost reply, an earlier attempt may have completed and sealed it.
        if upload["offset"] < content.size:
            target = build_target("uploads", upload_id, offset=0)
            headers = {"Content-Length": str(content.size)}
            transport.send_for_json("PATCH", target, content.read_chunks(), headers)
        frame = _encode_frame({**header, "upload": upload_id}, b"")
        return _send_frames(transport, frame, content.size)

    def attempt_staging() -> list[Json]:
        try:
            return upload_and_stage()
        except errors.NotFoundError as error:
            # The upload's node has restarted, so the next attempt creates it again.
            raise errors.UnavailableError(str(error)) from error

    return transport.run_attempts(attempt_staging)


def stage_entries(transport: Transport, entries: Sequence[ChangeEntry]) -> tuple[list[Json], int]:
    """Stage every content, and return the entries and the work_bytes of POST /v1/changes."""
    documents: list[Json] = [
        {
            "path": entry.path,
            "parents": get_parent_ids(entry.parents),
            "attributes": dict(entry.attributes or {}),
        }
        for entry in entries
    ]
    receipts: list[Json] = []
    work_bytes = 0
    queue = _FrameQueue(transport)
    for entry, document in zip(entries, documents, strict=True):
        if entry.origin is not None:
            document["origin"] = entry.origin
        if entry.source is None or isinstance(entry.source, Version):
            if entry.copied_from is not None:
                raise ValueError(f"copied_from of path={entry.path!r} needs a content as source")
            copy = entry.source and {"copy": _refer_to_version(entry.source)}
            document["source"] = copy or "deletion"
            work_bytes += entry.source.size if entry.source else 0
            continue
        with open_source(entry.source) as content:
            parent = next(iter(document["parents"]), None)
            header = {"path": entry.path, "parent": parent, "hash": content.compute_hash()}
            if entry.copied_from is not None:
                header["copied_from"] = _refer_to_version(entry.copied_from)
            bases = [entry.copied_from] if entry.copied_from else entry.parents
            work_bytes += content.size + compute_parent_work(bases)
            if content.size > _FRAME_CONTENT_BYTES_MAX:
                receipts += queue.flush_frames() + _stage_upload(transport, header, content)
            else:
                receipts += queue.add_frame(_encode_frame(header, b"".join(content.read_chunks())))
    sources = iter(receipts + queue.flush_frames())
    for document in documents:
        if "source" not in document:
            document["source"] = next(sources)
    return documents, work_bytes
