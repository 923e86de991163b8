"""Checks that whatever the documents promise during a fault did work."""

from functools import partial

from history import LARGE_DEPOT, History, Violations, describe_event
from recorder import Json
from workspace import COMPLETE_STATUSES, EXIT_KILLED, needs_chosen_head
from workspace_checks import collect_merged_hashes

# The requests that need only a quorum at their own site.
LOCAL_KINDS = {"heads", "log", "list", "feed", "changes", "locks"}
# The requests and commands that may also need a second site.
REMOTE_KINDS = {
    *("save", "stage", "read", "range", "batch", "document", "failed_put", "get"),
    *("position", "tree", "diff", "create_tag", "create_raced_tag", "lock", "unlock"),
    *("purge", "locked_save", "branch", "query", "project_command", "project_request"),
    *(
        f"workspace_{name}"
        for name in ("clone", "sync", "save", "resolve", "tag", "lock", "unlock", "mv", "rm")
    ),
}
# The requests that need every site.
GLOBAL_KINDS = {"denied_branch"}
# Documented reasons to repeat a request, and the client's own disconnection.
ACCEPTED_ERRORS = {
    "overloaded",
    "receipt_expired",
    "HandshakeClosedError",
    "ConnectionAbortedError",
}
# A command on small files that takes longer is waiting for the fault to end.
COMMAND_DURATION_MAX_S = 15


def has_failed(history: History, event: Json) -> bool:
    if needs_chosen_head(event):
        path = f"{event['depot']}/{event['arguments'][1]}"
        heads = event["shown_heads"].get(path, [])
        return len(collect_merged_hashes(history, event, path, heads)) < 2
    if "matches no file and no lock" in event.get("text", ""):
        # The right answer to `unlock` after a `lock` of a new file was killed in time.
        return f"{event['depot']}/{event['arguments'][1]}" in event["before"]
    if "exit_status" in event:
        return event["exit_status"] not in (*COMPLETE_STATUSES, EXIT_KILLED)
    if event["status"] == 0 or event["status"] >= 500:
        return event["error"] not in ACCEPTED_ERRORS
    return any(error not in (*ACCEPTED_ERRORS, "purged") for _, error in event.get("failures", []))


def select_promised_events(history: History, interval: Json) -> list[Json]:
    has_all_sites = set(history.node_sites.values()) <= set(interval["sites"])
    return [
        event
        for kind in sorted(LOCAL_KINDS | REMOTE_KINDS | (GLOBAL_KINDS if has_all_sites else set()))
        for event in history.get_events(kind)
        if interval["start"] < event["start"] < event["end"] < interval["end"]
        and event["node"] not in interval["failed_nodes"]
        and not any(
            event["node"] in outage["nodes"]
            and outage["start"] < event["end"]
            and event["start"] < outage["end"]
            for outage in history.get_events("proxy_outage")
        )
        and event["site"] in interval["sites"] + interval["isolated_sites"] * (kind in LOCAL_KINDS)
    ]


def check_availability(history: History) -> Violations:
    """Within an `available` interval, requests and commands succeed at the first attempt."""
    for interval in history.get_events("available"):
        events = select_promised_events(history, interval)
        for site in interval["sites"]:
            if not any(e["site"] == site and e["status"] == 201 for e in events):
                yield f"site {site} acknowledged no save during {interval}"
        for event in filter(partial(has_failed, history), events):
            yield f"unavailable during {interval['name']}: {describe_event(event)}"
        for event in history.commands + history.get_events("query"):
            duration_s = min(event["end"], interval["end"]) - max(event["start"], interval["start"])
            is_promised = event["site"] in interval["sites"] and event["depot"] != LARGE_DEPOT
            if is_promised and duration_s > COMMAND_DURATION_MAX_S and "is_power_loss" not in event:
                yield f"blocked during {interval['name']}: {describe_event(event)}"
