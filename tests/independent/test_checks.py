"""Each check accepts a correct record and reports each corruption of it."""

from collections.abc import Callable
from functools import partial
from typing import Any

import checks
import log_checks
import pytest
import workspace_checks
from availability import check_availability
from branches import check_branches
from history import History, Violations
from lock_checks import check_releases, check_workspace_locks
from merges import TEXT_PATH, check_text_merges, format_values
from operations import check_operations
from purges import check_purges
from recorder import Json
from restores import check_restores

HEADS = {"d/x": ["x2", "x3"], "d/y": ["y1"]}
OLD_TREE = {"studio-d/p": "hash-p1", "studio-d/q": "hash-q1"}
NEW_TREE = {"studio-d/p": "hash-p2", "studio-d/q": "hash-q2"}
MIXED_TREE = OLD_TREE | {"studio-d/p": "hash-p2"}
EDITED_TREE = NEW_TREE | {"studio-d/p": "unsaved"}
ALL_HEADS = HEADS | {"studio-d/p": ["p2"], "studio-d/q": ["q2"]}
REPORT: Json = {"files": [], "number": 2, "has_later_changes": False}
LATER_REPORT = {"files": [{"id": "p2"}], "number": 1, "has_later_changes": True}
TEXT_CONFLICT = {"conflicts": [{"path": "counters.txt", "heads": [{"id": "t1"}, {"id": "t2"}]}]}
HASHES = [[version_id, f"hash-{version_id}"] for version_id in ("x1", "x2", "x3", "y1")]


def create_reply(kind: str, site: str, start: float, status: int, **fields: Any) -> Json:
    event = {"kind": kind, "client": site, "site": site, "node": f"{site}1", "status": status}
    return event | {"start": start, "end": start + 1, "sent_bytes": 0, **fields}


def create_http_record() -> dict[str, Json]:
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
            f"list {site}": create_reply("list", site, 101, 200, prefix="", files=ALL_HEADS),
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


def create_log_record() -> dict[str, Json]:
    """Returns the numbers of those changes, a race for a tag name, and two holders of a lock."""
    changes = [[1, "first", 0.5], [2, "second", 2.5], [3, "third", 4.5]]
    position = {"depot": "d", "number": 2, "digest": "two"}
    hold = {"kind": "hold", "paths": ["d/x"]}
    sides = {"d/x": [["x1"], ["x2"]]}
    interval: Json = {"name": "test", "sites": ["a"], "isolated_sites": ["c"], "failed_nodes": []}
    return {
        "changes a": create_reply("changes", "a", 101, 200, depot="d", changes=changes),
        "changes b": create_reply("changes", "b", 101, 200, depot="d", changes=changes),
        "changes": create_reply("changes", "a", 6, 200, depot="d", changes=changes),
        "present": create_reply("position", "a", 4, 200, **position),
        "time": create_reply("position", "a", 6, 200, at=4, **position),
        "change": create_reply("position", "a", 6, 200, change="second", **position),
        "tree": create_reply("tree", "a", 6, 200, depot="d", number=3, tree=HEADS),
        "diff": create_reply("diff", "a", 6, 200, depot="d", numbers=[1, 2], sides=sides),
        "winner": create_reply("create_raced_tag", "a", 6, 201, name="r", ids=["x1"]),
        "loser": create_reply(
            "create_raced_tag", "b", 6, 409, name="r", ids=["x2"], error="multiple_heads"
        ),
        "owner": create_reply("read_raced_tag", "a", 101, 200, name="r", ids=["x1"]),
        "lock": create_reply("lock", "a", 1, 200, key="l", grant="g"),
        "relock": create_reply("lock", "b", 1, 200, key="l", grant="g"),
        "hold 1": hold | {"start": 2, "end": 3, "number": 1, "change": "second"},
        "hold 2": hold | {"start": 4, "end": 5, "number": 2, "change": None},
        "available": {"kind": "available", "start": 1, "end": 10, **interval},
    }


def create_command(verb: str, start: float, before: Json, after: Json, **fields: Any) -> Json:
    event = create_reply(f"workspace_{verb}", "a", start, 200, before=before, after=after)
    event |= {"node": "command", "client": "w", "depot": "studio-d", "arguments": [verb]}
    return event | {"exit_status": 0, "bases": {}, "report": REPORT} | fields


def create_workspace_record() -> dict[str, Json]:
    """Returns two saves of files p and q, syncs to the heads and to a number, and a tag."""
    record: dict[str, Json] = {}
    for number, tree, bases in ((1, OLD_TREE, dict.fromkeys(OLD_TREE)), (2, NEW_TREE, OLD_TREE)):
        key = f"key{number}"
        report = {"changes": [key], "files": [{"id": f"{name}{number}"} for name in "pq"]}
        record[key] = create_command(
            "save", 2 * number, tree, tree, key=key, bases=bases, report=report
        )
        for path, content_hash in tree.items():
            version_id, parents = f"{path[-1]}{number}", [f"{path[-1]}1"][: number - 1]
            record[version_id] = {"kind": "version", "id": version_id, "parents": parents}
            record[version_id] |= {"path": path, "hash": content_hash, "deleted": False}
            record[version_id] |= {"message": key, "change": key}
    hashes = [[i, f"hash-{i}"] for i in ("p1", "p2", "q1", "q2")]
    for site in "ab":
        create_audit = partial(create_reply, site=site, start=101, status=200)
        record |= {
            f"log p {site}": create_audit("log", path="studio-d/p", ids=["p2", "p1"]),
            f"log q {site}": create_audit("log", path="studio-d/q", ids=["q2", "q1"]),
            f"asset batch {site}": create_audit("batch", hashes=hashes),
            f"asset verify {site}": create_audit("verify", hashes=hashes),
            f"asset changes {site}": create_audit(
                "changes", depot="studio-d", changes=[[1, "key1", 2.5], [2, "key2", 4.5]]
            ),
        }
    return record | {
        "sync": create_command("sync", 6, OLD_TREE, NEW_TREE),
        "partial number": create_command("sync", 6, OLD_TREE, NEW_TREE, report=LATER_REPORT),
        "fixed sync": create_command("sync", 8, NEW_TREE, OLD_TREE, number=1),
        "workspace tag": create_command("tag", 7, NEW_TREE, NEW_TREE, name="w"),
        "read workspace tag": create_reply(
            "read_workspace_tag", "a", 101, 200, name="w", ids=["p2", "q2"]
        ),
    }


def create_record() -> dict[str, Json]:
    return create_http_record() | create_log_record() | create_workspace_record()


def create_version(version_id: str, path: str, *parents: str) -> Json:
    version = {"kind": "version", "id": version_id, "path": path, "parents": list(parents)}
    return version | {"hash": path[-1], "message": version_id, "change": version_id}


def create_texts(**replacements: str) -> list[list[str]]:
    """Each version has two counters and three settings. t1 deletes a line, and t2 inserts one."""
    digits = {"t0": "00 101", "t1": "10 001", "t2": "01 121", "t3": "11 021"} | replacements
    lines = {i: (text.replace(" ", "0" * 14) + "0" * 9) for i, text in digits.items()}
    return [[i, format_values(list(map(int, line))).decode()] for i, line in lines.items()]


def create_lock_record() -> dict[str, Json]:
    """Returns releases over HTTP, and a lock on p that passes from workspace w to workspace v."""
    on_file = {"arguments": ["lock", "p"], "report": {"locks": {"warnings": []}}}
    refusal = on_file | {"client": "v", "exit_status": 3, "error": "locked"}
    report = create_record()["key2"]["report"] | on_file["report"]
    return {
        "releasing save": {"kind": "releasing_save", "released": "g", "end": 5},
        "unlock": create_reply("unlock", "a", 7, 200, released="h"),
        "refused lock": create_reply("lock", "a", 4, 409, key="m", grant=None, holders=["g"]),
        "refused again": create_reply("lock", "a", 9, 409, key="m", grant=None, holders=["g"]),
        "lock probe": create_reply("lock", "a", 6, 409, key="n", grant=None, is_held=True),
        "first lock": create_command("lock", 1.1, {}, {}, **on_file, end=1.2),
        "rival lock": create_command("lock", 1.4, {}, {}, **refusal, end=1.6),
        "key1": create_record()["key1"] | {"exit_status": 4},
        "key2": create_record()["key2"] | {"report": report},
        "next lock": create_command("lock", 5.2, OLD_TREE, NEW_TREE, **on_file, client="v"),
    }


def create_feature_record() -> dict[str, Json]:
    """Adds a text merge, a branch, a purge of y1, and a restored backup from before that purge."""
    record = create_record()
    for name in ("x1", "log x a", "log y a", "batch a", "changes a", "read tag"):
        record[f"restored {name}"] = record[name] | {"backup": 52}
    for name in ("log p a", "log q a", "asset batch a", "asset changes a"):
        record[f"restored {name}"] = record[name] | {"backup": 52}
    changes = [[1, "r1", 1], [2, "r2", 2]]
    return record | {
        "t0": create_version("t0", TEXT_PATH),
        "t1": create_version("t1", TEXT_PATH, "t0"),
        "t2": create_version("t2", TEXT_PATH, "t0"),
        "t3": create_version("t3", TEXT_PATH, "t1", "t2"),
        "conflict": create_command("sync", 8.5, {}, {}, depot="studio-text", report=TEXT_CONFLICT),
        "merge": create_command(
            "resolve", 9, {TEXT_PATH: "other"}, {}, key="t3", depot="studio-text"
        ),
        "texts": create_reply("batch", "a", 101, 200, texts=create_texts()),
        "unknown operation": create_reply("operation", "a", 1, 0, arguments=["x"], exit_status=4),
        "operation": create_reply("operation", "a", 3, 200, arguments=["x"], exit_status=0),
        "layout": create_reply("layout", "a", 101, 200, nodes=["a1", "b1"]),
        "s1": create_version("s1", "trunk/1"),
        "r1": create_version("r1", "release/1"),
        "log": create_reply("log", "a", 101, 200, ids=["t0", "t1", "t2", "t3", "s1", "r1"]),
        "branch": create_reply("branch", "a", 9, 200, exit_status=3, expected_exit_status=3),
        "branch changes": create_reply(
            "changes", "a", 101, 200, depot="release", changes=changes, incomplete_numbers=[1]
        ),
        "purge": create_reply("purge", "a", 110, 201, id="y1", marker="m", unconfirmed=["b1"]),
        "purged read": create_reply("read", "a", 112, 410, id="y1", error="purged"),
        "disconnected": {"kind": "disconnected", "nodes": ["b1"], "start": 105, "end": 115},
        "disconnected read": create_reply("read", "b", 112, 200, hashes=HASHES),
        "scan": {"kind": "scan", "file": "segment", "markers": ["other"]},
        "proxy scan": {"kind": "scan", "file": "cache", "markers": ["m"], "purged_before": 110},
    }


FEATURE_CORRUPTIONS: list[tuple[Callable[[History], Violations], str, Json]] = [
    (check_text_merges, "texts", {"texts": create_texts(t3="10 021")}),
    (check_text_merges, "texts", {"texts": create_texts(t3="11 121")}),
    (check_text_merges, "texts", {"texts": create_texts(t3="11 001")}),
    (check_text_merges, "texts", {"texts": create_texts(t3="11 020")}),
    (check_text_merges, "texts", {"texts": create_texts(t2="01 221")}),
    (check_text_merges, "texts", {"texts": [[i, f"<<<<<<<{t}"] for i, t in create_texts()]}),
    (check_text_merges, "merge", {"bases": {TEXT_PATH: "markers"}}),
    (check_text_merges, "merge", {"report": {"overlapping": ["counters.txt"]}}),
    (check_operations, "operation", {"exit_status": 4}),
    (check_operations, "unknown operation", {"exit_status": 1}),
    (check_operations, "layout", {"nodes": ["a1", "a2", "b1"]}),
    (check_releases, "refused lock", {"start": 5.2}),
    (check_releases, "lock probe", {"start": 8.2, "holders": ["h"]}),
    (check_releases, "lock probe", {"grant": "i"}),
    (check_workspace_locks, "next lock", {"exit_status": 3, "error": "locked"}),
    (check_workspace_locks, "next lock", {"after": OLD_TREE}),
    (
        check_workspace_locks,
        "next lock",
        {"before": EDITED_TREE, "after": EDITED_TREE, "bases": OLD_TREE},
    ),
    (check_workspace_locks, "rival lock", {"exit_status": 0}),
    (check_workspace_locks, "first lock", {"exit_status": 3, "error": "locked"}),
    (check_branches, "branch", {"exit_status": 0}),
    (check_branches, "r1", {"hash": "other"}),
    (check_branches, "branch changes", {"incomplete_numbers": []}),
    (check_branches, "branch changes", {"incomplete_numbers": [1, 2]}),
    (check_purges, "purged read", {"id": "x1"}),
    (check_purges, "purged read", {"end": 109}),
    (check_purges, "batch a", {"failures": [["x1", "purged"]]}),
    (check_purges, "batch a", {"start": 112}),
    (check_purges, "disconnected read", {"start": 126}),
    (check_purges, "purge", {"status": 404}),
    (check_purges, "purge", {"unconfirmed": []}),
    (check_purges, "proxy scan", {"purged_before": 112}),
    (check_purges, "scan", {"markers": ["m"]}),
    (check_restores, "restored x1", {"message": "other"}),
    (check_restores, "restored log x a", {"ids": ["x2", "x1"]}),
    (check_restores, "restored log x a", {"ids": ["x4", "x3", "x2", "x1"]}),
    (check_restores, "restored batch a", {"hashes": HASHES[1:]}),
    (check_restores, "restored changes a", {"changes": [[1, "first", 0.5]]}),
    (check_restores, "restored read tag", {"ids": []}),
    (check_restores, "purge", {"start": 40, "end": 41}),
]


CORRUPTIONS: list[tuple[Callable[[History], Violations], str, Json]] = [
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
    (checks.check_heads, "heads", {"files": {"d/x": ["x2", "x2"]}}),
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
    (checks.check_rights, "forbidden", {"status": 504}),
    (checks.check_refusals, "save third", {"status": 504, "is_forbidden": True}),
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
    (checks.check_invalid_requests, "wrong hash", {"status": 201}),
    (checks.check_refusals, "new", create_record()["x2"] | {"id": "x4", "message": "wrong"}),
    (checks.check_refusals, "new", create_record()["x2"] | {"id": "x4", "message": "shed"}),
    (checks.check_errors, "overload", {"has_retry_after": False}),
    (checks.check_durability, "log p b", {"ids": ["p1"]}),
    (check_availability, "heads", {"status": 503, "error": "unavailable"}),
    (check_availability, "remote list", {"status": 0, "error": "TimeoutError"}),
    (check_availability, "range", {"failures": [["x1", "unavailable"]]}),
    (check_availability, "sync", {"exit_status": 1}),
    (check_availability, "key2", {"exit_status": 4}),
    (check_availability, "available", {"sites": ["c"]}),
    (log_checks.check_numbers, "changes", {"changes": [[2, "third", 2.5]]}),
    (log_checks.check_numbers, "changes", {"changes": [[2, "second", 2.6]]}),
    (log_checks.check_numbers, "changes b", {"changes": [[1, "first", 0.5]]}),
    (log_checks.check_numbers, "changes", {"start": 101, "changes": [[4, "first", 5]]}),
    (log_checks.check_numbers, "time", {"digest": "other"}),
    (log_checks.check_order, "x2", {"parents": ["x3"]}),
    (log_checks.check_order, "x2", {"copied_from": {"path": "d/x", "id": "x3"}}),
    (log_checks.check_order, "save second", {"predecessor": "third"}),
    (log_checks.check_times, "time", {"at": 5}),
    (log_checks.check_times, "sync", {"at": 3}),
    (log_checks.check_times, "changes", {"end": 3}),
    (log_checks.check_times, "changes", {"start": 101, "changes": [[4, "fourth", 4.4]]}),
    (log_checks.check_positions, "present", {"number": 1}),
    (log_checks.check_positions, "change", {"number": 3}),
    (log_checks.check_positions, "tree", {"status": 404}),
    (log_checks.check_trees, "tree", {"number": 2}),
    (log_checks.check_trees, "tree", {"tree": HEADS | {"d/x": ["x3", "x2"]}}),
    (log_checks.check_trees, "diff", {"sides": {}}),
    (log_checks.check_tag_owners, "loser", {"status": 201}),
    (log_checks.check_tag_owners, "winner", {"status": 503}),
    (log_checks.check_tag_owners, "owner", {"ids": ["x2"]}),
    (log_checks.check_tag_owners, "owner", {"status": 404}),
    (log_checks.check_locks, "hold 2", {"start": 2.5}),
    (log_checks.check_locks, "hold 2", {"number": 1}),
    (log_checks.check_locks, "relock", {"status": 409, "grant": None, "error": "locked"}),
    (log_checks.check_locks, "relock", {"status": 400, "error": "invalid_request"}),
    (workspace_checks.check_working_files, "sync", {"before": EDITED_TREE}),
    (workspace_checks.check_working_files, "sync", {"after": EDITED_TREE, "exit_status": -9}),
    (workspace_checks.check_working_files, "sync", {"exit_status": 101}),
    (workspace_checks.check_workspace_saves, "key2", {"before": EDITED_TREE}),
    (workspace_checks.check_workspace_saves, "sync", {"start": 1}),
    (workspace_checks.check_workspace_versions, "key2", {"exit_status": 1}),
    (workspace_checks.check_workspace_versions, "key2", {"before": EDITED_TREE}),
    (workspace_checks.check_workspace_versions, "key2", {"bases": MIXED_TREE}),
    (workspace_checks.check_workspace_versions, "key2", {"bases": {}}),
    (workspace_checks.check_workspace_versions, "new", create_record()["p2"] | {"id": "p3"}),
    (workspace_checks.check_synced_trees, "sync", {"after": MIXED_TREE}),
    (workspace_checks.check_synced_trees, "sync", {"after": NEW_TREE | {"studio-d/r": "hash"}}),
    (workspace_checks.check_synced_trees, "partial number", {"after": OLD_TREE}),
    (workspace_checks.check_synced_trees, "partial number", {"after": MIXED_TREE, "site": "c"}),
    (
        workspace_checks.check_synced_trees,
        "sync",
        {"before": EDITED_TREE, "after": EDITED_TREE, "bases": {"studio-d/p": "hash-p1"}},
    ),
    (workspace_checks.check_synced_trees, "fixed sync", {"after": MIXED_TREE}),
    (workspace_checks.check_workspace_tags, "read workspace tag", {"ids": ["p2", "q1"]}),
    (workspace_checks.check_workspace_tags, "read workspace tag", {"status": 404}),
    (workspace_checks.check_workspace_tags, "workspace tag", {"number": 1}),
    (workspace_checks.check_stale_refusals, "key2", {"report": {"suspected": [{"path": "p"}]}}),
    (checks.check_errors, "verify b", {"status": 0, "error": "ConnectionResetError"}),
    (workspace_checks.check_workspace_tags, "workspace tag", {"exit_status": 1}),
]


@pytest.mark.parametrize("check", checks.CHECKS)
def test_correct_record_passes(check: Callable[[History], Violations]) -> None:
    assert list(check(History(list(create_record().values())))) == []
    assert check in [corruption[0] for corruption in CORRUPTIONS + FEATURE_CORRUPTIONS]


@pytest.mark.parametrize(("check", "name", "fields"), CORRUPTIONS)
def test_corrupt_record_fails(
    check: Callable[[History], Violations], name: str, fields: Json
) -> None:
    record = create_record()
    record[name] = record.get(name, {}) | fields
    assert list(check(History(list(record.values()))))


@pytest.mark.parametrize(("check", "name", "fields"), FEATURE_CORRUPTIONS)
def test_corrupt_feature_record_fails(
    check: Callable[[History], Violations], name: str, fields: Json
) -> None:
    record = create_feature_record()
    if check in (check_releases, check_workspace_locks):
        record |= create_lock_record()
    assert not list(check(History(list(record.values()))))
    record[name] = record[name] | fields
    assert list(check(History(list(record.values()))))


def test_command_that_waits_for_the_end_of_a_fault_fails() -> None:
    record = create_record()
    record["available"] |= {"end": 14}
    record["sync"] |= {"end": 31}
    assert not list(check_availability(History(list(record.values()))))
    del record["unknown"], record["refusal"]
    record["available"] |= {"end": 30}
    assert list(check_availability(History(list(record.values()))))


@pytest.mark.parametrize(("sites", "is_valid"), [(["a"], True), (["a", "b"], False)])
def test_branch_of_a_denied_file_may_fail_only_without_a_site(
    sites: list[str], is_valid: bool
) -> None:
    interval = {"kind": "available", "name": "fault", "start": 0, "end": 9, "sites": sites}
    events = [create_reply("branch", site, 1, 201) for site in "ab"]
    events.append(create_reply("denied_branch", "a", 3, 503, error="unavailable"))
    events.append(interval | {"isolated_sites": [], "failed_nodes": []})
    assert (not list(check_availability(History(events)))) == is_valid


def test_second_head_of_locked_file_fails() -> None:
    record = create_record()
    versions = [record[name] | {"path": "locked/x"} for name in ("x1", "x2", "x3")]
    assert not list(log_checks.check_locks(History(versions[:2])))
    assert list(log_checks.check_locks(History(versions)))


def test_revert_of_a_shared_edit_survives_a_merge_of_three_heads() -> None:
    record = create_feature_record()
    record["t4"], record["t5"] = (create_version(i, TEXT_PATH, "t1") for i in ("t4", "t5"))
    record["t3"]["parents"] = ["t2", "t4", "t5"]
    for merged, is_valid in (("21 121", True), ("21 021", False)):
        record["texts"]["texts"] = create_texts(t4="20 101", t5="10 001", t3=merged)
        assert (not list(check_text_merges(History(list(record.values()))))) == is_valid


@pytest.mark.parametrize(
    ("other_hash", "result_hash", "is_valid"),
    [(None, "hash-p2", True), (None, "hash-p1", False), ("hash-p3", "hash-p2", False)],
)
def test_superseded_working_file_takes_the_only_content(
    other_hash: str | None, result_hash: str, is_valid: bool
) -> None:
    record = create_record()
    record["p3"] = record["p2"] | {"id": "p3", "hash": other_hash, "message": "key3"}
    record["key3"] = record["key2"] | {"key": "key3", "before": {"studio-d/p": other_hash}}
    record["p4"] = record["p3"] | {"id": "p4", "hash": result_hash, "message": "key4"}
    record["p4"]["parents"] = ["p2", "p3"]
    record["key4"] = create_command("resolve", 9, OLD_TREE, NEW_TREE, key="key4")
    history = History(list(record.values()))
    assert (not list(workspace_checks.check_workspace_versions(history))) == is_valid


def test_resolve_may_ask_for_a_head_only_if_the_working_file_is_superseded() -> None:
    record = create_record()
    record["p3"] = record["p2"] | {"id": "p3", "hash": "hash-p3"}
    conflicts = [{"path": "p", "heads": [{"id": "p2"}, {"id": "p3"}]}]
    record["fixed sync"]["report"] = {"conflicts": conflicts}
    report = {"failures": [{"message": "the working file is older than every head"}]}
    fields = {"arguments": ["resolve", "p"], "exit_status": 1, "report": report}
    for tree, is_valid in ((OLD_TREE, True), (NEW_TREE, False)):
        record["resolve"] = create_command("resolve", 8.5, tree, tree, **fields)
        assert (not list(check_availability(History(list(record.values()))))) == is_valid
