"""The merged records of all clients, indexed for the checks."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from graphlib import TopologicalSorter
from itertools import accumulate
from operator import or_

from recorder import Json

# The bound on the clock difference between two clients' machines.
CLOCK_SKEW_S = 0.1
# Only workspaces save to the depots with this prefix.
WORKSPACE_DEPOT_PREFIX = "studio-"
# Every save to a depot with this suffix is made under a lock.
LOCKED_DEPOT = "locked"
SMALL_DEPOT = f"{WORKSPACE_DEPOT_PREFIX}small"
LARGE_DEPOT = f"{WORKSPACE_DEPOT_PREFIX}large"
# Each file of this depot is locked in turn by two workspaces of one machine, at two sites.
HANDOFF_DEPOT = f"{WORKSPACE_DEPOT_PREFIX}handoff-{LOCKED_DEPOT}"
# `resolve` merges the files of this depot line by line.
TEXT_DEPOT = f"{WORKSPACE_DEPOT_PREFIX}text"
# Only `branch create` saves to this depot.
BRANCH_DEPOT = "release"
# Only `projects` saves to this depot. `project_checks.py` has its model, so listings omit it.
PROJECT_DEPOT = "projects"
# A proxy appears in the record as a node whose name is its site's with this suffix.
PROXY_SUFFIX = "-proxy"
Violations = Iterator[str]


def describe_event(event: Json) -> str:
    names: tuple[str, ...] = (
        "kind",
        "client",
        "node",
        "start",
        "end",
        "status",
        "error",
        "text",
        "key",
        "name",
    )
    names += ("arguments", "exit_status")
    return " ".join(f"{name}={event[name]}" for name in names if name in event)


def get_depot(path: str) -> str:
    return path.partition("/")[0]


def get_skew(event: Json) -> float:
    """Returns the uncertainty of the event's times on the clock of its site's client."""
    return 0 if event["client"] == event["site"] else CLOCK_SKEW_S


class History:
    """A set of versions of one path is an integer with one bit for each version."""

    def __init__(self, events: list[Json]) -> None:
        self.restored_events = [event for event in events if "backup" in event]
        events = [event for event in events if "backup" not in event]
        self._events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self._events[event["kind"]].append(event)
        self.replies = [event for event in events if "status" in event]
        self.node_sites = {event["node"]: event["site"] for event in self.replies}
        self.views = [event for event in self.replies if "files" in event]
        self.versions = {version["id"]: version for version in self.get_events("version")}
        self.intents = {intent["key"]: intent for intent in self.get_events("intent")}
        self.audit_starts = {event["node"]: event["start"] for event in self.get_events("audit")}
        self.commands = sorted((e for e in self.replies if "after" in e), key=lambda e: e["start"])
        self._index_shown_heads()
        self.acknowledgements: list[Json] = self.get_successes("save") + [
            event | {"ids": ids}
            for event in self.commands
            if event["report"].get("changes") and event["exit_status"] in (0, 3)
            if (ids := [file["id"] for file in event["report"]["files"] if "id" in file])
        ]
        self.acknowledged_times: dict[str, float] = {}
        for save in sorted(self.acknowledgements, key=lambda save: -save["end"]):
            self.acknowledged_times |= dict.fromkeys(save["ids"], save["end"])
        self.changes: dict[str, list[str]] = defaultdict(list)
        self.path_ids: dict[str, list[str]] = defaultdict(list)
        self.bits: dict[str, int] = defaultdict(int)
        self.ancestors: dict[str, int] = defaultdict(int)
        self._index_versions()
        self._required = self._index_required_versions()
        self.final_ids = {
            i for e in filter(self.is_audit, self.get_events("log")) for i in e["ids"]
        }
        self.depot_paths: dict[str, list[str]] = defaultdict(list)
        for path in self.path_ids:
            self.depot_paths[get_depot(path)].append(path)
        # The change and time of each number of each depot, as the audit read them.
        self.logs: dict[str, dict[int, tuple[str, float]]] = defaultdict(dict)
        self.numbers: dict[str, int] = {}
        self._head_timelines: dict[str, list[tuple[int, list[str]]]] = defaultdict(list)
        self._index_logs()
        # The first confirmation of each version's purge, and the first request for each content.
        self.purges: dict[str, Json] = {}
        self._purge_starts: dict[str, float] = {}
        for purge in sorted(self.get_events("purge"), key=lambda purge: purge["start"]):
            self._purge_starts.setdefault(self.versions[purge["id"]]["hash"], purge["start"])
            if purge["status"] == 201:
                self.purges.setdefault(purge["id"], purge)

    def get_events(self, kind: str) -> list[Json]:
        return self._events[kind]

    def get_successes(self, kind: str) -> list[Json]:
        return [event for event in self.get_events(kind) if event["status"] in (200, 201)]

    def compute_tree(self, depot: str, number: int) -> dict[str, list[str]]:
        """Returns each file's heads among the changes up to `number`, in order of their numbers."""
        tree = {}
        for path in self.depot_paths[depot]:
            timeline = self._head_timelines[path]
            if index := bisect_left(timeline, number + 1, key=lambda item: item[0]):
                tree[path] = timeline[index - 1][1]
        return tree

    def is_audit(self, event: Json) -> bool:
        return bool(event["start"] >= self.audit_starts.get(event["node"], float("inf")))

    def is_acknowledged(self, version_id: str, event: Json) -> bool:
        """Returns whether the version was acknowledged, at any site, before `event` started."""
        time = self.acknowledged_times.get(version_id, float("inf"))
        return bool(time + CLOCK_SKEW_S < event["start"])

    def may_be_purged(self, version_id: str, time: float = float("inf")) -> bool:
        """Returns whether a purge of an equal content was requested before `time`."""
        content_hash = self.versions.get(version_id, {}).get("hash", "")
        return self._purge_starts.get(content_hash, float("inf")) < time + CLOCK_SKEW_S

    def get_bits(self, ids: Iterable[str]) -> int:
        return sum(self.bits[version_id] for version_id in set(ids))

    def get_closure(self, ids: list[str]) -> int:
        """Returns `ids` and their ancestors."""
        closure = self.get_bits(ids)
        for version_id in ids:
            closure |= self.ancestors[version_id]
        return closure

    def get_required(self, event: Json, path: str) -> int:
        """Returns the versions of `path` that a request must see at its site when it starts."""
        times, sets = self._required.get((event["site"], path), ([], [0]))
        return sets[bisect_left(times, event["start"] - get_skew(event))]

    def list_ids(self, path: str, bits: int) -> list[str]:
        return [version_id for version_id in self.path_ids[path] if self.bits[version_id] & bits]

    def _index_shown_heads(self) -> None:
        """Gives each command `shown_heads`: the conflicts that its workspace last reported."""
        conflicts: dict[str, list[Json]] = defaultdict(list)
        for event in self.commands:
            event["shown_heads"] = {
                f"{event['depot']}/{conflict['path']}": [head["id"] for head in conflict["heads"]]
                for conflict in conflicts[event["client"]]
            }
            if event["kind"] != "workspace_resolve" or event["exit_status"] in (0, 3):
                conflicts[event["client"]] = event["report"].get("conflicts", [])

    def _index_versions(self) -> None:
        graph = {version_id: version["parents"] for version_id, version in self.versions.items()}
        for version_id in TopologicalSorter(graph).static_order():
            if version := self.versions.get(version_id):
                self.bits[version_id] = 1 << len(self.path_ids[version["path"]])
                self.ancestors[version_id] = self.get_closure(version["parents"])
                self.path_ids[version["path"]].append(version_id)
                self.changes[version["change"]].append(version_id)

    def _index_logs(self) -> None:
        pages = filter(self.is_audit, self.get_events("changes"))
        rows = {(page["depot"], *row) for page in pages for row in page["changes"]}
        for depot, number, change, time in sorted(rows):
            self.logs[depot][number] = (change, time)
            self.numbers[change] = number
            for version in map(self.versions.__getitem__, self.changes[change]):
                timeline = self._head_timelines[version["path"]]
                heads = [i for _, ids in timeline[-1:] for i in ids if i not in version["parents"]]
                timeline.append((number, [*heads, version["id"]]))

    def _index_required_versions(self) -> dict[tuple[str, str], tuple[list[float], list[int]]]:
        """A change is required at a site once it is acknowledged there, or is seen there after
        an acknowledgement elsewhere. An unacknowledged change may vanish."""
        observations = [(save, save["ids"][0]) for save in self.acknowledgements]
        observations += [
            (view, version_id)
            for view in self.views
            for heads in view["files"].values()
            for version_id in heads
            if self.is_acknowledged(version_id, view)
        ]
        first_times: dict[tuple[str, str], float] = {}
        for event, version_id in observations:
            if version_id not in self.versions:
                continue
            key = (event["site"], self.versions[version_id]["change"])
            time = event["end"] + get_skew(event)
            first_times[key] = min(time, first_times.get(key, time))
        timelines: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(list)
        for (site, change), time in sorted(first_times.items(), key=lambda item: item[1]):
            for version_id in self.changes[change]:
                path = self.versions[version_id]["path"]
                timelines[site, path].append((time, self.bits[version_id]))
        return {
            key: ([time for time, _ in line], [0, *accumulate((bit for _, bit in line), or_)])
            for key, line in timelines.items()
        }
