"""Checks of workspaces: no content is lost, and exit status 0 means the right tree."""

from collections import defaultdict

from history import TEXT_DEPOT, WORKSPACE_DEPOT_PREFIX, History, Violations, describe_event
from recorder import Json
from workspace import COMPLETE_STATUSES, UNKNOWN_STATUSES


def collect_stored_files(history: History) -> set[tuple[str, str]]:
    return {(history.versions[i]["path"], history.versions[i]["hash"]) for i in history.final_ids}


def get_saved_hashes(event: Json) -> dict[str, str]:
    """Returns the working tree, with each unsaved change replaced by its base."""
    bases = {p: base for p, base in event["bases"].items() if event["before"].get(p) != base}
    return {path: value for path, value in (event["after"] | bases).items() if value}


def compute_hashes(history: History, depot: str, number: int) -> dict[str, str]:
    """Returns, for each file at `number`, the hash of its newest head that is not a deletion."""
    return {
        path: history.versions[head]["hash"]
        for path, heads in history.compute_tree(depot, number).items()
        for head in heads
        if not history.versions[head]["deleted"]
    }


def is_text_merge(event: Json) -> bool:
    """Returns whether the command computes a new content, which `check_text_merges` checks."""
    return bool(event["kind"] == "workspace_resolve" and event["depot"] == TEXT_DEPOT)


def collect_merged_hashes(history: History, event: Json, path: str, ids: list[str]) -> set[str]:
    """Returns the working file's hash, or if it is only an ancestor of the heads `ids`, theirs."""
    working_hash, hashes = event["before"].get(path), {history.versions[i]["hash"] for i in ids}
    ancestors = history.list_ids(path, history.get_closure(ids))
    is_superseded = working_hash in {history.versions[i]["hash"] for i in ancestors} - hashes
    return hashes - {None} if is_superseded and path not in event["bases"] else {working_hash}


def check_working_files(history: History) -> Violations:
    """A command, even if it is cut, removes only stored contents and writes only whole versions."""
    stored_hashes = {content_hash for _, content_hash in collect_stored_files(history)}
    known_files = {(version["path"], version["hash"]) for version in history.versions.values()}
    for event in history.commands:
        before, after = event["before"], event["after"]
        for path, content_hash in before.items() - after.items():
            if content_hash not in stored_hashes and content_hash not in after.values():
                yield f"the unsaved content of {path} is lost: {describe_event(event)}"
        for path, content_hash in after.items() - before.items() - known_files:
            is_moved = event["kind"] == "workspace_mv" and content_hash in before.values()
            if not is_moved and not is_text_merge(event):
                yield f"{path} has the content of no version: {describe_event(event)}"
        if event["exit_status"] not in (1, *COMPLETE_STATUSES, *UNKNOWN_STATUSES):
            yield f"undocumented exit status: {describe_event(event)}"


def check_workspace_saves(history: History) -> Violations:
    """A complete save has stored every file, and is numbered after what its workspace had."""
    stored_files = collect_stored_files(history)
    last_numbers: dict[str, int] = defaultdict(int)
    for event in history.commands:
        if event["exit_status"] not in COMPLETE_STATUSES:
            continue
        numbers = [history.numbers.get(change, 0) for change in event["report"].get("changes", [])]
        if event["kind"] == "workspace_save":
            for path, _ in event["before"].items() - stored_files:
                if path in event["bases"]:
                    yield f"{path} was not stored: {describe_event(event)}"
            if any(number < last_numbers[event["client"]] for number in numbers):
                yield f"the save precedes a change of its workspace: {describe_event(event)}"
        numbers += [event["report"].get("number") or 0, last_numbers[event["client"]]]
        last_numbers[event["client"]] = max(numbers)


def check_stale_refusals(history: History) -> Violations:
    """No save is refused as a stale edit, since every user edits the file that is on the disk."""
    for event in history.commands:
        if suspected := event["report"].get("suspected"):
            paths = [file["path"] for file in suspected]
            yield f"correct edits of {paths} were refused as stale: {describe_event(event)}"


def check_workspace_versions(history: History) -> Violations:
    """Each version is one change by a user, on top of the content from which that user started."""
    attempts = {e["key"]: e for e in history.commands if "key" in e and e["exit_status"] != 1}
    ids: dict[tuple[str, str], str] = {}
    for version in history.versions.values():
        path, event = version["path"], attempts.get(version["message"])
        if not path.startswith(WORKSPACE_DEPOT_PREFIX):
            continue
        if not event:
            yield f"no command, or one with exit status 1, stored {version}"
            continue
        if ids.setdefault((event["key"], path), version["id"]) != version["id"]:
            yield f"a repeated command made two versions of {path}: {describe_event(event)}"
        expected, arguments = {event["before"].get(path)}, event["arguments"]
        if "--take" in arguments:
            expected = {history.versions[arguments[arguments.index("--take") + 1]]["hash"]}
        elif event["kind"] == "workspace_resolve":
            expected = collect_merged_hashes(history, event, path, version["parents"])
        if {version["hash"]} != expected and not is_text_merge(event):
            yield f"{version['id']} is not the working file {path}: {describe_event(event)}"
        if event["kind"] == "workspace_save":
            bases = {history.versions[parent]["hash"] for parent in version["parents"]} or {None}
            if path not in event["bases"] or bases != {event["bases"][path]}:
                yield f"{version['id']} of {path} is no edit of its parent: {describe_event(event)}"


def find_outdated_paths(history: History, event: Json, later_keys: set[str]) -> set[str]:
    """Returns the paths that miss a version of the site, of the number or of a synced change.

    `later_keys` has the messages of the workspace's later saves, which it cannot have yet.
    """
    hashes, paths = get_saved_hashes(event), history.depot_paths[event["depot"]]
    tree = history.compute_tree(event["depot"], event["report"]["number"] or 0)
    required = {
        p: history.get_required(event, p) | history.get_bits(tree.get(p, [])) for p in paths
    }
    closures = {}
    for path in paths:
        # An unsaved deletion also equals a deletion that someone else has saved.
        accepted = (hashes.get(path), event["after"].get(path))
        ids = [i for i in history.path_ids[path] if history.versions[i]["hash"] in accepted]
        ids = [i for i in ids if history.versions[i]["message"] not in later_keys]
        closures[path] = history.get_closure(ids)
    for file in event["report"]["files"]:
        for member in history.changes[history.versions.get(file.get("id"), {}).get("change", "")]:
            required[history.versions[member]["path"]] |= history.bits[member]
    return {path for path in paths if required[path] & ~closures[path]}


def check_synced_trees(history: History) -> Violations:
    """After exit status 0, a workspace has the requested tree, or the one that it reports."""
    later_keys: dict[str, set[str]] = defaultdict(set)
    for event in reversed(history.commands):
        later_keys[event["client"]].add(event.get("key", ""))
        if event["kind"] not in ("workspace_sync", "workspace_clone") or event["exit_status"] != 0:
            continue
        report, paths = event["report"], set()
        is_fixed = "number" in event or "at" in event
        if not is_fixed:
            paths = find_outdated_paths(history, event, later_keys[event["client"]])
        number = event.get("number", report["number"])
        if is_fixed or (number is not None and not report["has_later_changes"]):
            expected = compute_hashes(history, event["depot"], number)
            paths |= {p for p, _ in expected.items() ^ event["after"].items()} - set(event["bases"])
        if paths:
            yield f"exit status 0 with a wrong {sorted(paths)[:3]}: {describe_event(event)}"


def check_workspace_tags(history: History) -> Violations:
    """A tag has the saved versions of its workspace, or the tree at its number."""
    creations = {event["name"]: event for event in history.get_events("workspace_tag")}
    for read in history.get_events("read_workspace_tag"):
        event = creations[read["name"]]
        expected = get_saved_hashes(event)
        if "number" in event:
            expected = compute_hashes(history, event["depot"], event["number"])
        actual = {history.versions[i]["path"]: history.versions[i]["hash"] for i in read["ids"]}
        # `sync` adopts a version of someone else that equals an unsaved deletion or rename.
        is_equal = all(
            path in event["bases"] and actual.get(path) == event["after"].get(path)
            for path, _ in actual.items() ^ expected.items()
        )
        if read["status"] == 200 and (not is_equal or event["exit_status"] in (1, 3)):
            yield f"the tag is wrong or was refused: {describe_event(event)}"
        if read["status"] != 200 and event["exit_status"] == 0:
            yield f"an acknowledged tag was not returned: {describe_event(read)}"
