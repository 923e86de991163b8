"""Each check accepts a correct record and reports each corruption of it."""

from collections.abc import Callable
from typing import Any

import checks
import pytest
from history import History
from recorder import Json

HEADS = {"d/x": ["x2", "x3"], "d/y": ["y1"]}
ROUTE = {"path": "d/x", "nodes": ["a1"]}
HASHES = [[version_id, f"hash-{version_id}"] for version_id in ("x1", "x2", "x3", "y1")]


def create_reply(kind: str, site: str, start: float, status: int, **fields: Any) -> Json:
    event = {"kind": kind, "client": site, "site": site, "node": f"{site}1", "status": status}
    return event | {"start": start, "end": start + 1, "sent_bytes": 0, **fields}


def create_record() -> dict[str, Json]:
    """Returns named events: a change of x and y, and two concurrent edits of x at two sites."""
    record: dict[str, Json] = {}
    saves: list[tuple[str, str, list[str], list[str]]] = [
        ("first", "a", ["x1", "y1"], []),
        ("second", "a", ["x2"], ["x1"]),
        ("third", "b", ["x3"], ["x1"]),
    ]
    for index, (key, site, ids, parents) in enumerate(saves):
        entries = [{"path": f"d/{i[0]}", "parents": parents, "hash": f"hash-{i}"} for i in ids]
        record[f"intent {key}"] = {"kind": "intent", "key": key, "entries": entries}
        record[f"save {key}"] = create_reply("save", site, 2 * index, 201, key=key, ids=ids)
        for version_id, entry in zip(ids, entries, strict=True):
            fields = {"id": version_id, "message": key, "change": key, "deleted": False}
            record[version_id] = {"kind": "version", **fields, **entry}
    for site in "ab":
        record |= {
            f"audit {site}": {"kind": "audit", "node": f"{site}1", "start": 100},
            f"list {site}": create_reply("list", site, 101, 200, prefix="", files=HEADS),
            f"log x {site}": create_reply(
                "log", site, 101, 200, path="d/x", ids=["x3", "x2", "x1"]
            ),
            f"log y {site}": create_reply("log", site, 101, 200, path="d/y", ids=["y1"]),
            f"batch {site}": create_reply("batch", site, 101, 200, hashes=HASHES),
            f"verify {site}": create_reply("verify", site, 101, 200, hashes=HASHES, depths=[16]),
        }
    refusal = {"error": "insufficient_sites", "has_retry_after": True}
    return record | {
        "heads": create_reply("heads", "a", 6, 200, files={"d/x": ["x2"]}),
        "remote list": create_reply(
            "list", "c", 6, 200, prefix="d/", files={"d/x": ["x1"], "d/y": ["y1"]}
        ),
        "remote heads": create_reply("heads", "c", 8, 200, files={"d/y": ["y1"]}),
        "range": create_reply("range", "a", 6, 206, id="x1", expected="same", actual="same"),
        "isolation": {"kind": "isolation", "site": "a", "start": 10, "end": 40},
        "unknown": create_reply("save", "a", 15, 504, key="second", error="outcome_unknown"),
        "refusal": create_reply("save", "a", 20, 503, key="third", **refusal),
        "tag": create_reply("create_tag", "a", 50, 201, name="t", ids=["x1"]),
        "retag": create_reply("create_tag", "a", 52, 409, name="t", error="multiple_heads"),
        "read tag": create_reply("read_tag", "a", 54, 200, name="t", ids=["x1"]),
        "forbidden": create_reply("read", "a", 60, 403, error="forbidden", is_forbidden=True),
        "abort": create_reply("aborted_save", "a", 70, 0, key="aborted", expected_status=503),
        "upload": create_reply("upload", "a", 72, 200, offset=5, bounds=[4, 6]),
        "retry": create_reply("save", "b", 74, 201, key="second", ids=["x2"], other_heads=["x3"]),
        "blocked": {"kind": "blocked_audit", "nodes": ["a1"], "start": 80, "end": 90},
        "status": create_reply("status", "a", 82, 200, state="ready", pending_count=1),
        "routes": create_reply(
            "routes", "a", 6, 200, routes=[ROUTE], readable_paths=["d/x"], site_nodes=["a1"]
        ),
        "routed read": create_reply(
            "routed_read", "a", 8, 200, hashes=HASHES[:1], is_forbidden=False
        ),
        "killed put": create_reply("save", "a", 0, 0, key="second", exit_status=-9),
        "wrong hash": create_reply(
            "wrong_hash", "a", 70, 400, key="wrong", error="hash_mismatch", expected_status=400
        ),
        "overload": create_reply(
            "save", "a", 70, 503, key="shed", error="overloaded", has_retry_after=True
        ),
        "revoke": create_reply("revoke", "a", 62, 204, token="t"),
        "probe": create_reply("probe_token", "a", 64, 401, token="t", error="unauthenticated"),
    }


CORRUPTIONS: list[tuple[Callable[[History], checks.Violations], str, Json]] = [
    (checks.check_durability, "batch b", {"hashes": HASHES[1:]}),
    (checks.check_durability, "verify b", {"hashes": HASHES[1:]}),
    (checks.check_durability, "log y b", {"ids": []}),
    (checks.check_contents, "batch a", {"hashes": [["x1", "hash-x2"]]}),
    (checks.check_contents, "range", {"actual": "different"}),
    (checks.check_lookups, "range", {"status": 404}),
    (checks.check_lookups, "refusal", {"status": 422}),
    (checks.check_lookups, "batch a", {"failures": [["x1", "not_found"]]}),
    (checks.check_identity, "x2", {"parents": []}),
    (checks.check_identity, "save third", {"ids": ["x2"]}),
    (checks.check_identity, "new", create_record()["x2"] | {"id": "duplicate"}),
    (checks.check_refusals, "save third", {"status": 503}),
    (checks.check_heads, "heads", {"files": {"d/x": ["x1"]}}),
    (checks.check_heads, "heads", {"files": {"d/x": ["x3"]}}),
    (checks.check_heads, "heads", {"files": {"d/x": ["x1", "x2"]}}),
    (checks.check_heads, "remote heads", {"files": {"d/y": []}}),
    (checks.check_heads, "list a", {"files": {"d/x": ["x2", "x3"]}}),
    (checks.check_logs, "log x a", {"ids": ["x1", "x2", "x3"]}),
    (checks.check_logs, "log x a", {"ids": ["x3", "x1"]}),
    (checks.check_logs, "log x a", {"ids": ["x3", "x2", "x2", "x1"]}),
    (checks.check_listings, "remote list", {"files": {"d/x": ["x1"]}}),
    (checks.check_listings, "remote list", {"paths": ["d/y", "d/x"]}),
    (checks.check_convergence, "log x a", {"ids": ["x2", "x1"]}),
    (checks.check_convergence, "list a", {"files": {"d/x": ["x2"], "d/y": ["y1"]}}),
    (checks.check_depth, "verify a", {"depths": [17]}),
    (checks.check_isolation, "refusal", {"status": 201, "ids": ["x3"]}),
    (checks.check_isolation, "refusal", {"status": 504}),
    (checks.check_isolation, "isolation", {"site": "b"}),
    (checks.check_errors, "refusal", {"end": 31}),
    (checks.check_errors, "refusal", {"has_retry_after": False}),
    (checks.check_errors, "refusal", {"status": 500}),
    (checks.check_tags, "retag", {"status": 201}),
    (checks.check_tags, "read tag", {"ids": ["x2"]}),
    (checks.check_tags, "read tag", {"status": 404}),
    (checks.check_rights, "forbidden", {"status": 200}),
    (checks.check_rights, "remote list", {"leaked": ["d/y"]}),
    (checks.check_rights, "probe", {"status": 200}),
    (checks.check_refusals, "new", create_record()["x2"] | {"id": "x4", "message": "aborted"}),
    (checks.check_invalid_requests, "abort", {"status": 201}),
    (checks.check_invalid_requests, "abort", {"status": 504}),
    (checks.check_uploads, "upload", {"offset": 3}),
    (checks.check_uploads, "upload", {"offset": 7}),
    (checks.check_uploads, "upload", {"offset": None, "status": 400}),
    (checks.check_other_heads, "retry", {"other_heads": []}),
    (checks.check_pending, "status", {"pending_count": 0}),
    (checks.check_pending, "blocked", {"nodes": ["b1"]}),
    (checks.check_valid_saves, "refusal", {"status": 400}),
    (checks.check_routes, "routes", {"readable_paths": ["d/y"]}),
    (checks.check_routes, "routes", {"routes": [ROUTE | {"nodes": ["b1"]}]}),
    (checks.check_routes, "routes", {"routes": [ROUTE | {"nodes": []}]}),
    (checks.check_routes, "routed read", {"status": 403}),
    (checks.check_rights, "routed read", {"is_forbidden": True}),
    (checks.check_contents, "routed read", {"hashes": [["x1", "hash-x2"]]}),
    (checks.check_invalid_requests, "wrong hash", {"status": 201}),
    (checks.check_refusals, "new", create_record()["x2"] | {"id": "x4", "message": "wrong"}),
    (checks.check_refusals, "new", create_record()["x2"] | {"id": "x4", "message": "shed"}),
    (checks.check_errors, "overload", {"has_retry_after": False}),
]


@pytest.mark.parametrize("check", checks.CHECKS)
def test_correct_record_passes(check: Callable[[History], checks.Violations]) -> None:
    assert list(check(History(list(create_record().values())))) == []
    assert check in [corruption[0] for corruption in CORRUPTIONS]


@pytest.mark.parametrize(("check", "name", "fields"), CORRUPTIONS)
def test_corrupt_record_fails(
    check: Callable[[History], checks.Violations], name: str, fields: Json
) -> None:
    record = create_record()
    record[name] = record.get(name, {}) | fields
    assert list(check(History(list(record.values()))))
