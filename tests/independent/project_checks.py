"""Checks of branches, merges, shelves, mounts, proxies, access rules and parity."""

import signal
from collections import Counter, defaultdict
from collections.abc import Callable

from history import CLOCK_SKEW_S, History, Violations, describe_event
from project_model import State, Tree, apply_step, compute_summary
from purges import was_disconnected
from recorder import Json

# The documented time within which parity follows a save.
PARITY_LAG_MAX_S = 60


def compute_expected_trees(history: History) -> dict[tuple[str, int], Tree]:
    states: dict[str, dict[int, State]] = defaultdict(dict)
    return {
        (step["project"], step["index"]): compute_summary(
            step["project"], apply_step(states[step["project"]], step)
        )
        for step in sorted(history.get_events("project_step"), key=lambda step: step["index"])
    }


def find_wrong_paths(event: Json, expected: Tree) -> list[str]:
    """Only a mount may fail to read a file or to list a directory."""
    tree, may_fail = event["tree"], "errors" in event
    return sorted(
        path
        for path in (tree.keys() | expected.keys()) - {event.get("omitted_prefix")}
        if tree.get(path, "absent") != expected.get(path, "absent")
        and not (may_fail and path in expected and tree.get(path, "absent") is None)
        and not (event.get("is_partial") and (path not in tree or path.endswith("/")))
    )


def check_project_trees(history: History) -> Violations:
    """After each edit, branch, merge and shelf, every reader gets the model's tree, forever."""
    expected = compute_expected_trees(history)
    audited: dict[str, set[tuple[str, int]]] = {node: set() for node in history.audit_starts}
    for event in history.get_events("project_tree"):
        key = (event["project"], event["index"])
        if paths := find_wrong_paths(event, expected[key]):
            yield f"{event['reader']} has a wrong {paths[:3]} at step {key}: {describe_event(event)}"
        if event["reader"] == "audit":
            audited[event["node"]].add(key)
    deleted = {event["shelf"] for event in history.get_events("shelf_deletion")}
    steps = [s for s in history.get_events("project_step") if s.get("shelf") not in deleted]
    for node, keys in audited.items():
        for key in {(step["project"], step["index"]) for step in steps} - keys:
            yield f"node {node} did not return step {key}"


def check_project_commands(history: History) -> Violations:
    """No command or request of a project meets a conflict or a refusal, or fails for good."""
    for event in history.replies:
        if event.get("is_final"):
            yield f"a step failed: {describe_event(event)} {str(event.get('report'))[:400]}"


def check_shelves(history: History) -> Violations:
    """A shelf has one name of its own, and is hidden once it is deleted."""
    steps = [step for step in history.get_events("project_step") if "shelf" in step]
    for name, count in Counter(step["shelf"] for step in steps).items():
        if count > 1:
            yield f"{count} shelves have the name {name}"
    for step in steps:
        if step["shelf"] != step["repeated_shelf"]:
            yield f"the repetition of {step['shelf']} gave {step['repeated_shelf']}"
    deleted = {e["shelf"] for e in history.get_events("shelf_deletion") if e["is_confirmed"]}
    for read in history.get_events("read_shelf"):
        if read["name"] in deleted and read["status"] != 404:
            yield f"a deleted shelf is not hidden: {describe_event(read)}"


def is_promised(history: History, event: Json) -> bool:
    """Returns whether the mount's site, and any proxy before it, was available for the whole read."""
    return any(
        interval["start"] < event["start"] < event["end"] < interval["end"]
        and event["site"] in interval["sites"]
        for interval in history.get_events("available")
    )


def check_mounts(history: History) -> Violations:
    """A mount has the files of its number. Only a conflict, a purge or an outage gives EIO."""
    failures = [e for e in history.get_events("project_tree") if e.get("errors")]
    for event in history.get_events("mounted_tree"):
        expected: Tree = {}
        unreadable = set()
        for path, heads in history.compute_tree(event["depot"], event["number"]).items():
            path, hashes = path.partition("/")[2], {history.versions[i]["hash"] for i in heads}
            if hashes != {None}:
                expected[path] = min(hashes) if len(hashes) == 1 else None
            if len(hashes) > 1 or any(map(history.may_be_purged, heads)):
                unreadable.add(path)
        if paths := find_wrong_paths(event, expected):
            yield f"the mount of number {event['number']} has a wrong {paths[:3]}"
        failed_paths = {path for path, value in event["tree"].items() if not value}
        if failed_paths - unreadable or event["is_partial"] or set(event["errors"]) - {"EIO"}:
            failures.append(event)
    for event in failures:
        if event["errors"] != ["EIO"] or is_promised(history, event):
            yield f"a mount at {event['site']} gave {event['errors']}: {describe_event(event)}"
    for event in history.get_events("farm_exit"):
        # A mount exits with 1 if it cannot start, and SIGTERM can precede its handler.
        statuses = (0, 1, -signal.SIGTERM) if event["name"] == "mount" else ()
        if event["exit_status"] not in (-signal.SIGKILL, *statuses):
            yield f"a process ended by itself: {describe_event(event)}"


def check_access_rules(history: History) -> Violations:
    """A confirmed rule, policy, revocation or purge decides every later request, by every route."""
    edits: dict[str, list[Json]] = defaultdict(list)
    confirmations: dict[tuple[str, int], list[Json]] = defaultdict(list)
    for edit in history.get_events("access_edit"):
        edits[edit["user"]].append(edit)
    for confirmation in history.get_events("access_confirmation"):
        confirmations[confirmation["user"], confirmation["index"]].append(confirmation)
    for probe in history.get_events("access_probe"):
        # One thread sends the edits and the probes of a user, so none of them overlap.
        edit = [edit for edit in edits[probe["user"]] if edit["start"] < probe["start"]][-1]
        replies = confirmations[probe["user"], edit["index"]]
        confirmation = [reply for reply in replies if reply["end"] <= probe["start"]][-1]
        if was_disconnected(history, confirmation, probe):
            continue
        description = f"route={probe['route']} user={probe['user']} {describe_event(probe)}"
        if leaked := set(probe["shown"]) & set(edit["hidden"]):
            yield f"edit {edit['index']} does not hide {sorted(leaked)}: {description}"
        if refused := set(probe["refused"]) - set(edit["hidden"]):
            yield f"edit {edit['index']} does not permit {sorted(refused)}: {description}"


def check_parity(history: History) -> Violations:
    """Parity follows within a minute, also under load, and rebuilds a node that is erased."""
    for interval in history.get_events("no_faults"):
        samples = [
            event
            for event in history.get_successes("status")
            if interval["start"] + PARITY_LAG_MAX_S + CLOCK_SKEW_S
            < event["start"]
            < interval["end"]
        ]
        if not samples:
            yield f"no status was read a minute into {interval}"
        for sample in samples:
            if (lag_ms := sample["parity_lag_ms"]) is None or lag_ms > 1000 * PARITY_LAG_MAX_S:
                yield f"parity_lag_ms={lag_ms} without a fault: {describe_event(sample)}"
    for erasure in history.get_events("erasure_at_every_site"):
        if erasure["parity_wait_s"] > PARITY_LAG_MAX_S or not erasure["decoded_bytes"]:
            yield f"parity was late or rebuilt nothing: {erasure}"


def check_recovery(history: History) -> Violations:
    """After each fault the nodes become ready again. No node and no client ends by itself."""
    for event in history.get_events("run_failure"):
        yield event["text"]


CHECKS: list[Callable[[History], Violations]] = [
    check_project_trees,
    check_project_commands,
    check_shelves,
    check_mounts,
    check_access_rules,
    check_parity,
    check_recovery,
]
