"""Checks of the depot log's promises: numbers, order, times, trees, tag names and locks."""

from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import pairwise

from history import CLOCK_SKEW_S, LOCKED_DEPOT, History, Violations, describe_event, get_depot
from recorder import Json

# The documented lead of a change's time that the log accepts.
TIME_LEAD_MAX_S = 1


def check_numbers(history: History) -> Violations:
    """A number has one change, time and digest. Every node numbers every stored change once."""
    audited: dict[str, Counter[str]] = {node: Counter() for node in history.audit_starts}
    for event in history.get_events("changes"):
        for number, change, time in event["changes"]:
            if history.logs[event["depot"]].get(number) != (change, time):
                yield f"number {number} differs from the final log: {describe_event(event)}"
            if history.is_audit(event):
                audited[event["node"]][change] += 1
    expected = Counter({history.versions[i]["change"] for i in history.final_ids})
    for node, counts in audited.items():
        for change in (counts - expected) + (expected - counts):
            yield f"node {node} has {counts[change]} numbers for {change}, not {expected[change]}"
    for depot, log in history.logs.items():
        if list(log) != list(range(1, len(log) + 1)):
            yield f"the numbers of {depot} have a gap"
    digests: dict[tuple[str, int], str] = {}
    for event in history.get_successes("position"):
        if (
            digests.setdefault((event["depot"], event["number"]), event["digest"])
            != event["digest"]
        ):
            yield f"number {event['number']} has two digests: {describe_event(event)}"


def check_order(history: History) -> Violations:
    """A change follows its parents, its copy sources in the depot and its predecessors."""
    pairs = [
        (save["predecessor"], history.versions[save["ids"][0]]["change"])
        for save in history.acknowledgements
        if "predecessor" in save
    ]
    for version in map(history.versions.__getitem__, history.final_ids):
        ids, source = list(version["parents"]), version.get("copied_from")
        if source and get_depot(source["path"]) == get_depot(version["path"]):
            ids.append(source["id"])
        pairs += [
            (history.versions[i]["change"], version["change"])
            for i in ids
            if i in history.final_ids
        ]
    for earlier, later in pairs:
        if history.numbers.get(earlier, 0) >= history.numbers.get(later, 0):
            yield f"change {later} is not numbered after {earlier}"


def check_times(history: History) -> Violations:
    """Times never decrease or run ahead, and a time selects the same number forever."""
    times = {depot: [time for _, time in log.values()] for depot, log in history.logs.items()}
    for depot, depot_times in times.items():
        if depot_times != sorted(depot_times):
            yield f"the times of {depot} decrease"
    for event in history.get_events("changes"):
        if any(time > event["end"] + TIME_LEAD_MAX_S for _, _, time in event["changes"]):
            yield f"a change has a future time: {describe_event(event)}"
    for event in history.get_successes("position") + history.get_successes("workspace_sync"):
        if "at" in event and event.get("exit_status", 0) == 0:
            actual = event.get("report", event)["number"]
            if actual != (expected := bisect_right(times.get(event["depot"], []), event["at"])):
                yield f"at={event['at']} gave {actual}, not {expected}: {describe_event(event)}"


def check_positions(history: History) -> Violations:
    """The present includes the site's acknowledged saves, and a change id gives its number."""
    saves: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(list)
    for save in history.acknowledgements:
        if version := history.versions.get(save["ids"][0]):
            number = history.numbers.get(version["change"], 0)
            saves[save["site"], get_depot(version["path"])].append((save["end"], number))
    for event in history.get_successes("position"):
        if "change" in event:
            if event["number"] != history.numbers.get(event["change"]):
                yield f"change {event['change']} has another number: {describe_event(event)}"
        elif "at" not in event and any(
            end + CLOCK_SKEW_S < event["start"] and number > event["number"]
            for end, number in saves[event["site"], event["depot"]]
        ):
            yield f"the present omits an acknowledged save: {describe_event(event)}"
    for kind in ("position", "tree", "diff"):
        for event in history.get_events(kind):
            if 400 <= event["status"] < 500:
                yield f"a valid position was denied: {describe_event(event)}"


def check_trees(history: History) -> Violations:
    """Each tree and difference equals the one that is computed from the final log."""
    for event in history.get_successes("tree"):
        if event["tree"] != history.compute_tree(event["depot"], event["number"]):
            yield f"the tree of {event['depot']} at {event['number']}: {describe_event(event)}"
    for event in history.get_successes("diff"):
        old, new = (history.compute_tree(event["depot"], number) for number in event["numbers"])
        expected = {p: [old.get(p, []), heads] for p, heads in new.items() if old.get(p) != heads}
        if event["sides"] != expected:
            yield f"the diff of {event['depot']} at {event['numbers']}: {describe_event(event)}"


def check_tag_owners(history: History) -> Violations:
    """Of concurrent requests for a name, one wins, and every read returns its manifest."""
    owners: dict[str, list[str]] = {}
    requests: dict[str, list[Json]] = defaultdict(list)
    for event in history.get_events("create_raced_tag"):
        requests[event["name"]].append(event)
    for event in history.get_successes("create_raced_tag") + history.get_successes(
        "read_raced_tag"
    ):
        candidates = [e["ids"] for e in requests[event["name"]] if e["status"] in (0, 201, 504)]
        owner = owners.setdefault(event["name"], event["ids"])
        if event["ids"] != owner or owner not in candidates:
            yield f"the name has a second or a refused owner: {describe_event(event)}"
    for read in filter(history.is_audit, history.get_events("read_raced_tag")):
        if read["status"] != 200 and any(e["status"] in (201, 409) for e in requests[read["name"]]):
            yield f"the name has lost its owner: {describe_event(read)}"


def check_locks(history: History) -> Violations:
    """A file has one holder, whose grant includes earlier saves. A retry gets the first outcome."""
    holds: dict[str, list[Json]] = defaultdict(list)
    for hold in sorted(history.get_events("hold"), key=lambda hold: hold["start"]):
        for path in hold["paths"]:
            holds[path].append(hold)
    for path, path_holds in holds.items():
        for earlier, later in pairwise(path_holds):
            if later["start"] + CLOCK_SKEW_S < earlier["end"]:
                yield f"{path} has two holders: {earlier} and {later}"
            if later["number"] < history.numbers.get(earlier["change"], earlier["number"]):
                yield f"the grant {later} omits the save of {earlier}"
    outcomes: dict[str, str | None] = {}
    for event in history.get_events("lock"):
        if 400 <= event["status"] < 500 and event["error"] != "locked":
            yield f"a valid request was refused: {describe_event(event)}"
        is_decided = 200 <= event["status"] < 500
        if is_decided and outcomes.setdefault(event["key"], event["grant"]) != event["grant"]:
            yield f"a repeated request has another outcome: {describe_event(event)}"
    child_counts = Counter(
        (version["path"], *version["parents"])
        for version in history.versions.values()
        if get_depot(version["path"]).endswith(LOCKED_DEPOT)
    )
    for parent, child_count in child_counts.items():
        if child_count > 1:
            yield f"{child_count} edits under a lock started from {parent}"
