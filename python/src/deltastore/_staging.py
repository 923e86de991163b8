"""Sending the contents of a change ahead of its commit."""

from __future__ import annotations

import json
import struct
import uuid
from collections.abc import Sequence

from . import errors
from ._source import Source, open_source
from ._transport import Transport, build_target
from .records import ChangeEntry, Json, Version, get_parent_ids

_FRAME_CONTENT_BYTES_MAX = 4 << 20
_BATCH_BYTES = 8 << 20
_BATCH_FRAME_COUNT = 1024
# A node gets as much time to rebuild this many bytes as to transfer one.
_REBUILD_SPEED_FACTOR = 16


def compute_parent_work(parents: Sequence[Version | str]) -> int:
    """Return the work_bytes for the rebuild of the first parent, if its size is known."""
    sizes = (parent.size for parent in parents[:1] if isinstance(parent, Version))
    return sum(sizes) // _REBUILD_SPEED_FACTOR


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


def _stage_frames(transport: Transport, frames: bytes) -> list[Json]:
    return transport.run_attempts(lambda: _send_frames(transport, frames)) if frames else []


def _stage_upload(transport: Transport, header: Json, content: Source) -> list[Json]:
    upload_id = uuid.uuid4().hex
    query = {"path": header["path"], "parent": header["parent"], "size": content.size}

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
    frames, frame_count = bytearray(), 0
    for entry, document in zip(entries, documents, strict=True):
        if entry.source is None:
            continue
        with open_source(entry.source) as content:
            parent = next(iter(document["parents"]), None)
            header = {"path": entry.path, "parent": parent, "hash": content.compute_hash()}
            work_bytes += content.size + compute_parent_work(entry.parents)
            is_large = content.size > _FRAME_CONTENT_BYTES_MAX
            if is_large or len(frames) > _BATCH_BYTES or frame_count == _BATCH_FRAME_COUNT:
                receipts += _stage_frames(transport, bytes(frames))
                frames, frame_count = bytearray(), 0
            if is_large:
                receipts += _stage_upload(transport, header, content)
            else:
                frames += _encode_frame(header, b"".join(content.read_chunks()))
                frame_count += 1
    sources = iter(receipts + _stage_frames(transport, bytes(frames)))
    for entry, document in zip(entries, documents, strict=True):
        document["source"] = "deletion" if entry.source is None else next(sources)
    return documents, work_bytes
