"""Checks the audits of clusters that were restored from a backup."""

from collections import defaultdict

from history import CLOCK_SKEW_S, History, Violations, describe_event, get_depot
from recorder import Json

TAG_KINDS = {"read_tag", "read_raced_tag", "read_workspace_tag"}


def check_restored_versions(history: History, events: list[Json], start: float) -> Violations:
    ids = {i for event in events if event["kind"] == "log" for i in event["ids"]}
    for version_id in ids - history.versions.keys():
        yield f"the unknown version {version_id}"
    ids &= history.versions.keys()
    expected = {i for i, time in history.acknowledged_times.items() if time < start}
    for version in map(history.versions.__getitem__, ids):
        expected.update(version["parents"], history.changes[version["change"]])
    for version_id in expected - ids:
        yield f"no version {version_id}"
    hashes = dict(pair for event in events for pair in event.get("hashes", []))
    for version_id in ids:
        version, purge = history.versions[version_id], history.purges.get(version_id)
        is_purged = purge and purge["end"] < start
        accepted = {None if is_purged else version["hash"]}
        if history.may_be_purged(version_id, events[-1]["end"]):
            accepted.add(None)
        if hashes.get(version_id) not in accepted:
            yield f"hash {hashes.get(version_id)} for {version_id}, not {accepted}"
    numbered = {
        row[1] for event in events if event["kind"] == "changes" for row in event["changes"]
    }
    for version in map(history.versions.__getitem__, ids):
        if version["change"] not in numbered:
            yield f"no number in {get_depot(version['path'])} for {version['change']}"


def check_restored_numbers(history: History, events: list[Json], start: float) -> Violations:
    """Changes that had no number at the start of the backup may get other numbers."""
    rows = {
        (event["depot"], number): (change, time)
        for event in events
        for number, change, time in event.get("changes", [])
    }
    last_numbers: dict[str, int] = defaultdict(int)
    for event in history.get_events("changes"):
        if event["end"] < start:
            numbers = [row[0] for row in event["changes"]]
            last_numbers[event["depot"]] = max([last_numbers[event["depot"]], *numbers])
    for depot, last_number in last_numbers.items():
        for number in range(1, last_number + 1):
            if rows.get((depot, number)) != history.logs[depot].get(number):
                yield f"{rows.get((depot, number))} as number {number} of {depot}"


def check_restored_tags(history: History, events: list[Json], start: float) -> Violations:
    manifests = {e["name"]: e["ids"] for kind in TAG_KINDS for e in history.get_successes(kind)}
    names = {
        event["name"]
        for kind in ("create_tag", "create_raced_tag", "workspace_tag")
        for event in history.get_successes(kind)
        if event["end"] < start and event.get("exit_status", 0) == 0
    }
    for event in events:
        is_expected = event["kind"] in TAG_KINDS and event["name"] in names
        if is_expected and event["ids"] != manifests.get(event["name"]):
            yield f"another tag: {describe_event(event)}"


def check_restores(history: History) -> Violations:
    """Each node has what was acknowledged before the backup began: whole, and with equal ids."""
    audits: dict[tuple[str, float], list[Json]] = defaultdict(list)
    for event in history.restored_events:
        if event["kind"] == "version":
            if event != history.versions.get(event["id"], {}) | {"backup": event["backup"]}:
                yield f"a restored version differs: {event}"
        elif "status" in event and event["kind"] != "status":
            audits[event["node"], event["backup"]].append(event)
    for (node, start), events in audits.items():
        for check in (check_restored_versions, check_restored_numbers, check_restored_tags):
            for violation in check(history, events, start - CLOCK_SKEW_S):
                yield f"the restored node {node} has {violation}"
