"""One check for each promise. A check yields a message for each violation in the history."""

from collections import defaultdict
from collections.abc import Callable

import lock_checks
import log_checks
import project_checks
import workspace_checks
from availability import check_availability
from branches import check_branches
from history import (
    BRANCH_DEPOT,
    PROXY_SUFFIX,
    WORKSPACE_DEPOT_PREFIX,
    History,
    Violations,
    describe_event,
)
from merges import check_text_merges
from operations import check_operations
from purges import check_purges
from recorder import TRANSFER_BYTES_PER_S, Json
from restores import check_restores

CHAIN_DEPTH_MAX = 16
ERROR_TIMEOUT_S = 10
# The documented "three seconds or so" of 504 after a node's first save to silent sites.
ISOLATION_DETECTION_S = 4
ERROR_CODES = {
    400: {"invalid_path", "invalid_request", "hash_mismatch"},
    401: {"unauthenticated"},
    403: {"forbidden"},
    404: {"not_found"},
    409: {"multiple_heads", "locked"},
    410: {"cursor_expired", "purged"},
    422: {"unknown_parent"},
    423: {"locked"},
    503: {"insufficient_sites", "unavailable", "overloaded", "receipt_expired"},
    504: {"outcome_unknown"},
    507: {"insufficient_storage"},
}


def collect_audited_ids(history: History) -> dict[str, set[str]]:
    ids: dict[str, set[str]] = {node: set() for node in history.audit_starts}
    for log in filter(history.is_audit, history.get_events("log")):
        ids[log["node"]].update(log["ids"])
    return ids


def check_durability(history: History) -> Violations:
    """After recovery each node returns, and each site stores, every acknowledged version."""
    if not history.audit_starts or not history.acknowledgements:
        yield "the record needs an audit and at least one acknowledged save"
    returned: dict[str, set[str]] = {f"node {node}": set() for node in history.audit_starts}
    returned |= {f"site {save['site']}": set() for save in history.acknowledgements}
    for event in filter(history.is_audit, history.replies):
        source = f"site {event['site']}" if event["kind"] == "verify" else f"node {event['node']}"
        returned.setdefault(source, set()).update(pair[0] for pair in event.get("hashes", []))
    listed = collect_audited_ids(history)
    expected = set(history.acknowledged_times).union(*listed.values())
    for source, ids in returned.items():
        for version_id in expected - ids:
            is_deleted = history.versions.get(version_id, {}).get("deleted")
            if not is_deleted and not history.may_be_purged(version_id):
                yield f"{source} did not return the content of {version_id}"
    for node, ids in listed.items():
        for version_id in history.acknowledged_times.keys() - ids:
            yield f"the logs of node {node} lack the acknowledged version {version_id}"


def check_contents(history: History) -> Violations:
    """A read returns exactly the bytes that were saved."""
    for event in history.replies:
        for version_id, actual in event.get("hashes", []):
            if version_id in history.versions and history.versions[version_id]["hash"] != actual:
                yield f"{version_id} was read with hash {actual}: {describe_event(event)}"
    for event in history.get_events("range"):
        if event["status"] in (200, 206) and event["actual"] != event["expected"]:
            yield f"a range of {event['id']} differs: {describe_event(event)}"


def check_lookups(history: History) -> Violations:
    """No site denies an acknowledged version with a 404 or a 422."""
    for event in history.replies:
        ids = [pair[0] for pair in event.get("failures", []) if pair[1] == "not_found"]
        if event["status"] == 404 and event.get("id"):
            ids = [event["id"]] if not history.versions.get(event["id"], {}).get("deleted") else []
        elif event["status"] == 422 and event["kind"] == "save":
            ids = [i for e in history.intents[event["key"]]["entries"] for i in e["parents"]]
        quantifier = all if event["status"] == 422 else any
        if ids and quantifier(history.is_acknowledged(i, event) for i in ids):
            yield f"acknowledged versions {ids} were denied: {describe_event(event)}"


def check_identity(history: History) -> Violations:
    """Each version is what one request asked for; a key gives one version for each path."""
    ids: dict[tuple[str, str], str] = {}
    for version in history.get_events("version"):
        entry = {name: version[name] for name in ("path", "parents", "hash")}
        has_intent = not version["path"].startswith((WORKSPACE_DEPOT_PREFIX, f"{BRANCH_DEPOT}/"))
        if has_intent and entry not in history.intents.get(version["message"], {}).get(
            "entries", []
        ):
            yield f"no request asked for {version}"
        if version != history.versions[version["id"]]:
            yield f"id {version['id']} names two different versions"
        if ids.setdefault((version["message"], version["path"]), version["id"]) != version["id"]:
            yield f"key {version['message']} made two versions of {version['path']}"
    for save in history.get_successes("save"):
        paths = [entry["path"] for entry in history.intents[save["key"]]["entries"]]
        if set(save["ids"]) != {ids.get((save["key"], path)) for path in paths}:
            yield f"the reply does not have the versions of its key: {describe_event(save)}"


def check_refusals(history: History) -> Violations:
    """A save whose every attempt got a 4xx, 503 or 507 never becomes a version."""
    keys = {save["key"] for save in history.get_events("save") if save["status"] in (0, 201, 504)}
    keys -= {save["key"] for save in history.get_events("save") if save.get("is_forbidden")}
    keys |= {event.get("key") for event in history.commands if event["exit_status"] != 1}
    for version in history.versions.values():
        if version["message"] not in keys and not version["path"].startswith(f"{BRANCH_DEPOT}/"):
            yield f"the refused save {version['message']} became version {version['id']}"


def check_heads(history: History) -> Violations:
    """Heads include every version that the site must see, and no merged version."""
    depot_paths: dict[str, list[str]] = defaultdict(list)
    for path in history.path_ids:
        depot_paths[path.split("/")[0] + "/"].append(path)
        depot_paths[""].append(path)
    for view in history.views:
        for path in depot_paths[view["prefix"]] if "prefix" in view else view["files"]:
            heads = view["files"].get(path, [])
            # A read of the only head has no document; if none was fetched, its parents are unknown.
            if view["kind"] == "read" and heads[0] not in history.versions:
                continue
            if missing := history.get_required(view, path) & ~history.get_closure(heads):
                ids = history.list_ids(path, missing)
                yield f"the heads of {path} omit {ids[:3]}: {describe_event(view)}"
            bits = history.get_bits(heads)
            if len(set(heads)) < len(heads) or any(history.ancestors[i] & bits for i in heads):
                yield f"a head of {path} repeats or is an ancestor of another: {describe_event(view)}"


def check_logs(history: History) -> Violations:
    """A log has the site's saves and all ancestors, once each, children before parents."""
    for log in history.get_events("log"):
        if log["status"] not in (200, 404):
            continue
        expected = history.get_required(log, log["path"]) | history.get_closure(log["ids"])
        if missing := expected & ~history.get_bits(log["ids"]):
            ids = history.list_ids(log["path"], missing)
            yield f"the log of {log['path']} omits {ids[:3]}: {describe_event(log)}"
        earlier = 0
        for version_id in log["ids"]:
            if earlier & history.get_closure([version_id]):
                yield f"{version_id} repeats or follows its ancestor: {describe_event(log)}"
            earlier |= history.bits[version_id]


def check_listings(history: History) -> Violations:
    """A listing is sorted. It, or a feed at its end, has all versions of a change or none."""
    for view in history.views:
        if "prefix" not in view:
            continue
        if (paths := view.get("paths", [])) != sorted(set(paths), key=str.encode):
            yield f"paths repeat or are unsorted: {describe_event(view)}"
        closures = {path: history.get_closure(heads) for path, heads in view["files"].items()}
        for change in {history.versions[i]["change"] for h in view["files"].values() for i in h}:
            for member in history.changes[change]:
                if not closures.get(history.versions[member]["path"], 0) & history.bits[member]:
                    yield f"change {change} lacks {member}: {describe_event(view)}"


def check_convergence(history: History) -> Violations:
    """After recovery all nodes have one version set, and list exactly its unmerged versions."""
    listed = collect_audited_ids(history)
    all_ids: set[str] = set().union(*listed.values())
    heads = all_ids - {parent for i in all_ids for parent in history.versions[i]["parents"]}
    for node, ids in listed.items():
        if ids != all_ids:
            yield f"node {node} lacks {len(all_ids - ids)} versions, such as {min(all_ids - ids)}"
    for view in filter(history.is_audit, history.views):
        if difference := heads ^ {i for ids in view["files"].values() for i in ids}:
            yield f"the final heads differ in {min(difference)}: {describe_event(view)}"


def check_depth(history: History) -> Violations:
    """No version needs more than CHAIN_DEPTH_MAX delta applications."""
    for event in history.replies:
        if (depth := max(event.get("depths", []), default=0)) > CHAIN_DEPTH_MAX:
            yield f"depth {depth} exceeds {CHAIN_DEPTH_MAX}: {describe_event(event)}"


def check_isolation(history: History) -> Violations:
    """A site that reaches no other site acknowledges no write, and soon refuses at once."""
    for fault in history.get_events("isolation"):
        writes = [
            event
            for kind in ("save", "revoke", "create_tag", "create_raced_tag")
            for event in history.get_events(kind)
            if event["site"] == fault["site"]
            and fault["start"] < event["start"] < event["end"] < fault["end"]
        ]
        if not writes:
            yield f"no write was attempted during {fault}"
        first_unknown_starts: dict[str, float] = {}
        for write in sorted(writes, key=lambda write: write["start"]):
            is_late = write["status"] == 504 and write["start"] > (
                first_unknown_starts.setdefault(write["node"], write["start"])
                + ISOLATION_DETECTION_S
            )
            # A proxy's 504 may be the first one of any node, or its own.
            is_late &= not write["node"].endswith(PROXY_SUFFIX)
            if write["status"] in (201, 204) or is_late:
                yield f"an isolated site did not refuse a write: {describe_event(write)}"


def check_errors(history: History) -> Violations:
    """An error is documented, and arrives in time unless the node itself is unresponsive."""
    for event in history.replies:
        # A command consists of many requests and retries, and has no timeout of its own.
        if "exit_status" in event:
            continue
        status = event["status"]
        if status >= 400 and event["error"] not in ERROR_CODES.get(status, ()):
            yield f"undocumented error: {describe_event(event)}"
        if status == 0 and history.is_audit(event) and event["error"] != "HandshakeClosedError":
            yield f"no reply, although all faults had ended: {describe_event(event)}"
        if status == 503 and not event["has_retry_after"]:
            yield f"no Retry-After: {describe_event(event)}"
        timeout_s = ERROR_TIMEOUT_S + event["sent_bytes"] / TRANSFER_BYTES_PER_S
        is_late = not 200 <= status < 400 and event["end"] - event["start"] > timeout_s
        if is_late and not any(
            event["node"] in fault["nodes"]
            and event["start"] < fault["end"]
            and fault["start"] < event["end"]
            for fault in history.get_events("unresponsive")
        ):
            yield f"no error within {timeout_s:.0f} s: {describe_event(event)}"


def check_tags(history: History) -> Violations:
    """An acknowledged tag keeps its manifest; a refused tag never appears."""
    first_creations: dict[str, Json] = {}
    for creation in history.get_events("create_tag"):
        first = first_creations.setdefault(creation["name"], creation)
        if creation is not first and creation["status"] in (201, 504):
            yield f"a second manifest was not refused: {describe_event(creation)}"
    for read in history.get_events("read_tag"):
        first = first_creations[read["name"]]
        if read["status"] == 200:
            if read["ids"] != first["ids"] or first["status"] not in (0, 201, 504):
                yield f"the tag has a manifest that was not accepted: {describe_event(read)}"
        elif first["status"] == 201 and (read["status"] in (404, 409) or history.is_audit(read)):
            yield f"an acknowledged tag was not returned: {describe_event(read)}"


def check_rights(history: History) -> Violations:
    """A token gives only its rights. Once revoked, it is refused by that node and finally by all."""
    for event in history.replies:
        # A proxy answers 504 to a write without a reply. `check_refusals` shows that it failed.
        is_unknown = event["status"] == 504 and not event["node"].endswith(PROXY_SUFFIX)
        is_granted = is_unknown or event["status"] in (200, 201, 404, 409)
        if event.get("leaked") or (event.get("is_forbidden") and is_granted):
            yield f"a token exceeded its rights: {describe_event(event)}"
    revocations = {e["token"]: e for e in history.get_events("revoke") if e["status"] == 204}
    for probe in history.get_events("probe_token"):
        expected = (401,) if history.is_audit(probe) else (0, 401, 503)
        if probe["token"] in revocations and probe["status"] not in expected:
            yield f"a revoked token was not refused: {describe_event(probe)}"


def check_invalid_requests(history: History) -> Violations:
    """An incomplete body, a wrong hash, another file's version id and a locked file are refused."""
    for event in history.replies:
        if "expected_status" in event and event["status"] not in (
            event["expected_status"],
            0,
            503,
            507,
        ):
            yield f"expected status {event['expected_status']}: {describe_event(event)}"


def check_uploads(history: History) -> Violations:
    """An upload keeps the bytes that it has confirmed, and has no more than were sent."""
    for event in history.get_events("upload"):
        offset, (offset_min, offset_max) = event["offset"], event["bounds"]
        is_outside = offset is not None and not offset_min <= offset <= offset_max
        if is_outside or event["status"] == 400:
            yield f"offset {offset} is not within {event['bounds']}: {describe_event(event)}"


def check_other_heads(history: History) -> Violations:
    """A save's version and its `other_heads` cover every version that the site must see."""
    for save in history.acknowledgements:
        other_heads = save.get("other_heads")
        # A head that was never acknowledged may vanish before its document is read.
        if other_heads is None or any(head not in history.versions for head in other_heads):
            continue
        path = history.versions[save["ids"][0]]["path"]
        closure = history.get_closure(save["ids"] + other_heads)
        if missing := history.get_required(save, path) & ~closure:
            yield f"other_heads omit {history.list_ids(path, missing)[:3]}: {describe_event(save)}"


def check_pending(history: History) -> Violations:
    """A restarted node reports pending work until every node of every active site has answered."""
    for fault in history.get_events("blocked_audit"):
        samples = [
            event
            for event in history.get_events("status")
            if event["status"] == 200
            and event["node"] in fault["nodes"]
            and fault["start"] < event["start"] < event["end"] < fault["end"]
        ]
        if not samples:
            yield f"no status was read during {fault}"
        for sample in samples:
            if sample["state"] == "ready" and sample["pending_count"] == 0:
                yield f"nothing is pending before the audit: {describe_event(sample)}"


def check_valid_saves(history: History) -> Violations:
    """A well-formed save, such as a delta after a wrong hash with its key, does not get 400."""
    for save in history.get_events("save"):
        if save["status"] == 400:
            yield f"a valid save was refused: {describe_event(save)}"


CHECKS: list[Callable[[History], Violations]] = [
    check_durability,
    check_contents,
    check_lookups,
    check_identity,
    check_refusals,
    check_heads,
    check_logs,
    check_listings,
    check_convergence,
    check_depth,
    check_isolation,
    check_errors,
    check_tags,
    check_rights,
    check_invalid_requests,
    check_uploads,
    check_other_heads,
    check_pending,
    check_valid_saves,
    check_availability,
    log_checks.check_numbers,
    log_checks.check_order,
    log_checks.check_times,
    log_checks.check_positions,
    log_checks.check_trees,
    log_checks.check_tag_owners,
    log_checks.check_locks,
    lock_checks.check_releases,
    lock_checks.check_workspace_locks,
    workspace_checks.check_working_files,
    workspace_checks.check_workspace_saves,
    workspace_checks.check_stale_refusals,
    workspace_checks.check_workspace_versions,
    workspace_checks.check_synced_trees,
    workspace_checks.check_workspace_tags,
    check_text_merges,
    check_branches,
    check_purges,
    check_restores,
    check_operations,
]
ALL_CHECKS = CHECKS + project_checks.CHECKS
