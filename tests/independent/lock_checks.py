"""Checks that a lock lasts exactly until its holder's save or release has returned."""

from collections import defaultdict
from dataclasses import dataclass

from history import CLOCK_SKEW_S, HANDOFF_DEPOT, History, Violations, describe_event
from recorder import Json


@dataclass
class Tenure:
    """An interval in which a workspace has, or may have, the lock on one file."""

    client: str
    start: float
    end: float = float("inf")


def check_releases(history: History) -> Violations:
    """An acknowledged release or releasing save has ended its grant, and no other one."""
    release_times: dict[str, float] = defaultdict(lambda: float("inf"))
    for event in history.get_successes("unlock") + history.get_events("releasing_save"):
        release_times[event["released"]] = min(release_times[event["released"]], event["end"])
    # A repeated request gets the outcome of its first attempt.
    first_starts: dict[str, float] = {}
    for event in sorted(history.get_events("lock"), key=lambda event: event["start"]):
        start = first_starts.setdefault(event["key"], event["start"])
        if any(release_times[grant] + CLOCK_SKEW_S < start for grant in event.get("holders", [])):
            yield f"a released lock refused a request: {describe_event(event)}"
        if event.get("is_held") and event["grant"]:
            yield f"a lock ended without its release: {describe_event(event)}"


def get_named_path(event: Json) -> str:
    return f"{event['depot']}/{event['arguments'][1]}"


def get_lock_warnings(event: Json) -> list[str]:
    report = event["report"].get("sync", event["report"])
    return list(report.get("locks", {}).get("warnings", []))


def collect_tenures(history: History, is_certain: bool) -> dict[str, list[Tenure]]:
    """Returns, for each path, when a workspace certainly or else possibly had its lock."""
    tenures: dict[str, list[Tenure]] = defaultdict(list)
    current: dict[tuple[str, str], Tenure] = {}
    # A save that was first attempted before a lock was requested need not release that lock.
    attempted_keys: dict[str, str] = {}
    earlier_keys: set[str] = set()
    for event in history.commands:
        client, is_complete = event["client"], event["exit_status"] == 0
        attempted_keys[client] = event.get("key", attempted_keys.get(client, ""))
        if event["kind"] == "workspace_lock":
            path = get_named_path(event)
            earlier_keys.add(attempted_keys[client])
            is_taken = is_complete if is_certain else event.get("error") != "locked"
            if is_taken and (client, path) not in current:
                current[client, path] = Tenure(client, event["end" if is_certain else "start"])
                tenures[path].append(current[client, path])
        elif event["kind"] in ("workspace_save", "workspace_unlock"):
            paths = event["bases"] if event["kind"] == "workspace_save" else [get_named_path(event)]
            is_released = is_complete and not get_lock_warnings(event)
            is_released &= event.get("key") not in earlier_keys
            for path in paths if is_certain or is_released else ():
                if tenure := current.pop((client, path), None):
                    tenure.end = event["start" if is_certain else "end"]
    return tenures


def check_workspace_locks(history: History) -> Violations:
    """`lock` succeeds exactly if no other workspace has the lock, and gets every earlier save."""
    possible, certain = (collect_tenures(history, is_certain) for is_certain in (False, True))
    for event in history.get_events("workspace_lock"):
        path, client = get_named_path(event), event["client"]
        # The two workspaces of a handoff share a clock, so no skew may hide a late release.
        skew_s = 0 if event["depot"] == HANDOFF_DEPOT else CLOCK_SKEW_S
        start, end = event["start"] - skew_s, event["end"] + skew_s
        if event["exit_status"] == 3 and not any(
            t.client != client and t.start < end and start < t.end for t in possible[path]
        ):
            yield f"no other workspace had the lock: {describe_event(event)}"
        if event["exit_status"] != 0:
            continue
        if any(t.client != client and t.start < start and end < t.end for t in certain[path]):
            yield f"another workspace had the lock: {describe_event(event)}"
        ids = history.path_ids[path]
        saved_ids = [i for i in ids if history.acknowledged_times.get(i, start) < start]
        hashes = {event["after"].get(path)}
        if event["before"].get(path) in hashes:
            # An edit that `lock` has kept may never be saved. It has what its base has.
            hashes.add(event["bases"].get(path))
        held_ids = [i for i in ids if history.versions[i]["hash"] in hashes]
        if history.get_bits(saved_ids) & ~history.get_closure(held_ids):
            yield f"the locked file lacks an earlier save: {describe_event(event)}"
