"""Each check of `project_checks.py` accepts a correct record and reports each corruption of it."""

from collections.abc import Callable

import checks
import project_checks
import pytest
from availability import check_availability
from history import History, Violations
from project_checks import (
    check_access_rules,
    check_mounts,
    check_parity,
    check_project_commands,
    check_project_trees,
    check_recovery,
    check_shelves,
)
from project_model import BULK_PREFIX, State, compute_summary, get_text_path
from recorder import Json
from test_checks import create_record, create_reply

Check = Callable[[History], Violations]
FIRST: State = {"bulk": 1, "line 0 0": 1}
SECOND = FIRST | {"line 0 1": 1, "binary 1": 1}
THIRD = FIRST | {"name 0": 1}
MERGED = SECOND | THIRD
SHELVED = MERGED | {"binary 0": 1}
STEPS: list[tuple[Json, State]] = [
    ({"action": "edit", "branch": 0, "keys": list(FIRST)}, FIRST),
    ({"action": "branch", "branch": 1, "source": 0}, FIRST),
    ({"action": "edit", "branch": 1, "keys": ["line 0 1", "binary 1"]}, SECOND),
    ({"action": "edit", "branch": 0, "keys": ["name 0"]}, THIRD),
    ({"action": "merge", "branch": 0, "source": 1}, MERGED),
    ({"action": "shelve", "branch": 0, "keys": ["binary 0"], "shelf": "u/1"}, SHELVED),
    ({"action": "shelve", "branch": 0, "keys": ["binary 0"], "shelf": "u/2"}, SHELVED),
    ({"action": "merge", "branch": 1, "source": 0}, MERGED),
]
MERGED_TREE = compute_summary("p", MERGED)
TEXT_PATH = get_text_path(MERGED, 0)
TREE_WITHOUT_TEXT = {path: value for path, value in MERGED_TREE.items() if path != TEXT_PATH}


def create_probe(site: str, start: float, shown: list[str], refused: list[str]) -> Json:
    fields = {"user": "u", "route": "files", "shown": shown, "refused": refused}
    return create_reply("access_probe", site, start, 200, **fields)


def create_project_record() -> dict[str, Json]:
    record = create_record()
    for index, (step, state) in enumerate(STEPS):
        key = {"project": "p", "index": index}
        record[f"step {index}"] = {"kind": "project_step", **key, **step}
        record[f"step {index}"]["repeated_shelf"] = step.get("shelf")
        for site in "ab":
            fields = {"reader": "audit", "tree": compute_summary("p", state), **key}
            record[f"audit {index} {site}"] = create_reply("project_tree", site, 101, 200, **fields)
    mount = {"site": "a", "start": 20, "end": 21, "errors": [], "is_partial": False}
    merged = {"kind": "project_tree", "project": "p", "index": 4, "tree": MERGED_TREE}
    access = {"user": "u", "index": 1}
    return record | {
        "clone": merged | {"reader": "clone"},
        "mount": merged | mount | {"reader": "mount"},
        "failed mount": merged
        | mount
        | {"reader": "mount", "errors": ["EIO"], "tree": MERGED_TREE | {TEXT_PATH: None}},
        "conflict mount": mount
        | {"kind": "mounted_tree", "depot": "d", "number": 3, "start": 6, "end": 7}
        | {"errors": ["EIO"], "tree": {"x": None, "y": "hash-y1"}},
        "proxy exit": {"kind": "farm_exit", "name": "proxy", "exit_status": -9},
        "mount exit": {"kind": "farm_exit", "name": "mount", "exit_status": 0},
        "merge": create_reply("project_command", "a", 6, 200, exit_status=0, is_final=False),
        "request": create_reply("project_request", "a", 6, 201, is_final=False),
        "deletion": {"kind": "shelf_deletion", "shelf": "u/2", "is_confirmed": True},
        "read shelf": create_reply("read_shelf", "a", 101, 404, name="u/2", error="not_found"),
        "denial": access | {"kind": "access_edit", "start": 10, "hidden": ["secret"]},
        "confirmation": access | {"kind": "access_confirmation", "end": 11, "unconfirmed": ["b1"]},
        "access probe": create_probe("a", 12, ["open"], ["secret"]),
        "cut": {"kind": "disconnected", "nodes": ["b1"], "start": 9, "end": 15},
        "cut probe": create_probe("b", 12, ["open", "secret"], []),
        "cut proxy probe": create_probe("b", 12, ["secret"], []) | {"node": "b-proxy"},
        "outage": {"kind": "proxy_outage", "nodes": ["a-proxy"], "start": 5, "end": 8},
        "proxy read": create_reply("read", "a", 6, 0, node="a-proxy", error="ConnectionError"),
        "no faults": {"kind": "no_faults", "start": 20, "end": 90},
        "status": record["status"] | {"parity_lag_ms": 9000},
        "erasure": {"kind": "erasure_at_every_site", "parity_wait_s": 12, "decoded_bytes": 1},
    }


CORRUPTIONS: list[tuple[Check, str, Json]] = [
    (check_project_trees, "clone", {"tree": compute_summary("p", SECOND)}),
    (check_project_trees, "clone", {"tree": compute_summary("p", THIRD)}),
    (check_project_trees, "clone", {"tree": compute_summary("p", MERGED | {"line 0 1": 0})}),
    (check_project_trees, "clone", {"tree": compute_summary("p", MERGED | {"bulk": 2})}),
    (check_project_trees, "clone", {"tree": MERGED_TREE | {TEXT_PATH: None}}),
    (check_project_trees, "clone", {"tree": MERGED_TREE | {BULK_PREFIX: None}}),
    (check_project_trees, "clone", {"tree": TREE_WITHOUT_TEXT}),
    (check_project_trees, "clone", {"index": 5}),
    (check_project_trees, "audit 7 a", {"tree": compute_summary("p", SHELVED)}),
    (check_project_trees, "audit 1 a", {"tree": {}}),
    (check_project_trees, "audit 5 b", {"reader": "clone"}),
    (check_project_trees, "mount", {"tree": TREE_WITHOUT_TEXT}),
    (check_project_trees, "mount", {"tree": MERGED_TREE | {"other": None}, "is_partial": True}),
    (check_project_trees, "failed mount", {"tree": MERGED_TREE | {TEXT_PATH: "other"}}),
    (check_project_commands, "merge", {"is_final": True}),
    (check_project_commands, "request", {"is_final": True}),
    (check_shelves, "step 5", {"repeated_shelf": "u/3"}),
    (check_shelves, "step 5", {"shelf": "u/2", "repeated_shelf": "u/2"}),
    (check_shelves, "read shelf", {"status": 200}),
    (check_mounts, "failed mount", {"errors": ["ENOENT"]}),
    (check_mounts, "failed mount", {"start": 6, "end": 7}),
    (check_mounts, "conflict mount", {"tree": {"x": "hash-x2", "y": "hash-y1"}}),
    (check_mounts, "conflict mount", {"tree": {"x": None, "y": None}}),
    (check_mounts, "conflict mount", {"tree": {"y": "hash-y1"}}),
    (check_mounts, "proxy exit", {"exit_status": 1}),
    (check_mounts, "mount exit", {"exit_status": 101}),
    (check_access_rules, "access probe", {"shown": ["secret"]}),
    (check_access_rules, "access probe", {"refused": ["open"]}),
    (check_access_rules, "confirmation", {"unconfirmed": []}),
    (check_access_rules, "cut", {"start": 11.5}),
    (check_access_rules, "cut probe", {"start": 26}),
    (check_access_rules, "cut proxy probe", {"node": "a-proxy", "site": "a"}),
    (check_availability, "merge", {"exit_status": 1}),
    (check_availability, "outage", {"end": 5.5}),
    (check_parity, "status", {"parity_lag_ms": 61_000}),
    (check_parity, "status", {"parity_lag_ms": None}),
    (check_parity, "no faults", {"start": 25}),
    (check_parity, "erasure", {"parity_wait_s": 61}),
    (check_parity, "erasure", {"decoded_bytes": 0}),
    (check_recovery, "failure", {"kind": "run_failure", "text": "a1 is not ready"}),
]


@pytest.mark.parametrize(("check", "name", "fields"), CORRUPTIONS)
def test_corrupt_record_fails(check: Check, name: str, fields: Json) -> None:
    record = create_project_record()
    assert not list(check(History(list(record.values()))))
    record[name] = record.get(name, {}) | fields
    assert list(check(History(list(record.values()))))


def test_each_check_has_a_corruption() -> None:
    corrupted_checks = {corruption[0] for corruption in CORRUPTIONS}
    assert set(project_checks.CHECKS) <= corrupted_checks & set(checks.ALL_CHECKS)
