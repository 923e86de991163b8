"""Recorded read requests, shared by the load and the audit.

An event with `files` is a view: the heads of each path, as of a moment after its `start`. With
`prefix`, a path under that prefix that is absent from `files` has no heads.
"""

import random
import unicodedata
from typing import Any

from history import PROJECT_DEPOT, TEXT_DEPOT, get_depot
from recorder import Json, Node, Recorder, Reply, build_target, decode_frames, hash_content


def read_heads(recorder: Recorder, node: Node, path: str) -> list[Json] | None:
    """Reads the heads of `path`, sometimes in upper case and decomposed, or in pages."""
    spelling = unicodedata.normalize("NFD", path.upper()) if random.random() < 0.1 else path
    limit = random.choice([1, 200]) if random.random() < 0.1 else None
    reply, pages = read_pages(recorder, node, "heads", spelling, limit=limit)
    if reply.status == 410:
        recorder.record_reply(reply, "heads")
        reply, pages = read_pages(recorder, node, "heads", spelling)
    if reply.status not in (200, 404):
        recorder.record_reply(reply, "heads")
        return None
    heads = [head for page in pages for head in page["heads"]]
    recorder.record_reply(reply, "heads", files={path: recorder.record_versions(heads)})
    return heads


def read_content(recorder: Recorder, node: Node, path: str, version_id: str | None) -> bytes | None:
    """Reads a version, or the only head if `version_id` is None."""
    target = build_target("files", path, version=version_id)
    reply = recorder.send_request(node, "GET", target)
    fields: Json = {"path": path, "id": version_id}
    if reply.status == 200:
        returned_id = reply.headers["deltastore-version"]
        fields["hashes"] = [[version_id or returned_id, hash_content(reply.body)]]
        fields["depths"] = [int(reply.headers["deltastore-chain-depth"])]
        if version_id is None:
            fields["files"] = {path: [returned_id]}
            read_document(recorder, node, path, returned_id)
    elif reply.status == 409:
        fields["files"] = {path: recorder.record_versions(reply.parse_json()["heads"])}
    recorder.record_reply(reply, "read", **fields)
    return reply.body if reply.status == 200 else None


def read_document(recorder: Recorder, node: Node, path: str, version_id: str) -> None:
    reply = recorder.send_request(node, "GET", build_target("versions", path, version=version_id))
    if reply.status == 200:
        recorder.record_versions([reply.parse_json()])
    recorder.record_reply(reply, "document", id=version_id)


def read_batch(recorder: Recorder, node: Node, versions: list[Json]) -> None:
    entries = [{"path": version["path"], "id": version["id"]} for version in versions]
    reply = recorder.send_request(node, "POST", "/v1/read", {"entries": entries})
    hashes, failures, texts = [], [], []
    for header, payload in decode_frames(reply.body if reply.status == 200 else b""):
        version_id = entries[header["index"]]["id"]
        if failure := header["result"].get("failure"):
            failures.append([version_id, failure["error"]])
        else:
            hashes.append([version_id, hash_content(payload)])
            if get_depot(entries[header["index"]]["path"]) == TEXT_DEPOT:
                texts.append([version_id, payload.decode()])
    recorder.record_reply(reply, "batch", hashes=hashes, failures=failures, texts=texts)


def read_pages(
    recorder: Recorder, node: Node, endpoint: str, path: str, **query: Any
) -> tuple[Reply, list[Json]]:
    """Returns a summary reply that starts with the first page, and all pages or none."""
    pages: list[Json] = []
    start = None
    while not pages or pages[-1]["next_cursor"]:
        cursor = pages[-1]["next_cursor"] if pages else None
        target = build_target(endpoint, path, cursor=cursor, **query)
        reply = recorder.send_request(node, "GET", target)
        start = start or reply.event["start"]
        if reply.status != 200:
            return reply, []
        pages.append(reply.parse_json())
    reply.event["start"] = start
    return reply, pages


def read_log(recorder: Recorder, node: Node, path: str, limit: int) -> list[Json]:
    reply, pages = read_pages(recorder, node, "log", path, limit=limit)
    versions = [version for page in pages for version in page["versions"]]
    recorder.record_reply(reply, "log", path=path, ids=recorder.record_versions(versions))
    return versions


def collect_files(recorder: Recorder, files: list[Json]) -> dict[str, list[str]]:
    return {file["path"]: recorder.record_versions(file["heads"]) for file in files}


def read_listing(
    recorder: Recorder, node: Node, prefix: str, limit: int
) -> tuple[dict[str, list[str]], str] | None:
    """Returns the heads of each path under `prefix`, and the feed cursor."""
    reply, pages = read_pages(
        recorder, node, "list", "", prefix=prefix, limit=limit, deleted="true"
    )
    if not pages:
        recorder.record_reply(reply, "list")
        return None
    entries = [file for page in pages for file in page["files"]]
    entries = [file for file in entries if get_depot(file["path"]) != PROJECT_DEPOT]
    files = collect_files(recorder, entries)
    paths = [file["path"] for file in entries]
    recorder.record_reply(reply, "list", prefix=prefix, files=files, paths=paths)
    return files, pages[-1]["feed_cursor"]


def follow_feed(
    recorder: Recorder, node: Node, prefix: str, files: dict[str, list[str]], cursor: str
) -> str | None:
    """Applies the feed to `files` up to its end, records that state and returns the cursor."""
    start = None
    while True:
        target = build_target("feed", prefix=prefix, cursor=cursor, limit=8)
        reply = recorder.send_request(node, "GET", target)
        start = start or reply.event["start"]
        if reply.status != 200:
            recorder.record_reply(reply, "feed")
            return None
        page = reply.parse_json()
        files |= collect_files(recorder, page["files"])
        cursor = str(page["cursor"])
        if not page["has_more"]:
            recorder.record_reply(reply, "feed", start=start, prefix=prefix, files=files)
            return cursor


def read_tag(recorder: Recorder, node: Node, name: str, kind: str = "read_tag") -> None:
    reply = recorder.send_request(node, "GET", build_target("tags", name))
    entries = reply.parse_json().get("entries", []) if reply.status else []
    recorder.record_reply(reply, kind, name=name, ids=sorted(e["id"] for e in entries))


def probe_token(recorder: Recorder, node: Node, token: str) -> None:
    reply = recorder.send_request(node, "GET", "/v1/whoami", token=token)
    recorder.record_reply(reply, "probe_token", token=token)


def read_status(recorder: Recorder, node: Node) -> bool:
    """Returns whether the node is ready with nothing pending."""
    reply = recorder.send_request(node, "GET", "/v1/status")
    status = reply.parse_json() if reply.status == 200 else {}
    state, pending_count = status.get("state"), status.get("pending_replication")
    fields = {"pending_count": pending_count, "parity_lag_ms": status.get("parity_lag_ms")}
    recorder.record_reply(reply, "status", state=state, **fields)
    is_erased = status.get("erased_count") == status.get("purged_count")
    return state == "ready" and pending_count == 0 and is_erased
