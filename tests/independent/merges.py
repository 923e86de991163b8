"""Users who increment their own lines of one text file, so a merge has each line's maximum."""

import re
import zlib

from history import TEXT_DEPOT, History, Violations
from workspace import Workspace

FILE_NAME = "counters.txt"
COUNTER_COUNT = 16


def format_counters(counters: list[int]) -> bytes:
    sections = (f"[{i}]\r\n\r\ncounter {i} = {value}\r\n\r\n" for i, value in enumerate(counters))
    return "".join(sections).encode()


def parse_counters(text: str) -> list[int]:
    """Takes the highest value of a counter that is on both sides of conflict markers."""
    counters = [0] * COUNTER_COUNT
    for index, value in re.findall(r"counter (\d+) = (\d+)", text):
        counters[int(index)] = max(counters[int(index)], int(value))
    return counters


def edit_text_file(workspace: Workspace) -> None:
    if workspace.state.get("pending"):
        workspace.update_state(is_resolving=False)
    if not workspace.prepare_directory():
        return
    file = workspace.root / FILE_NAME
    text = file.read_text() if file.exists() else ""
    if "<<<<<<<" in text:
        workspace.write_file(file, format_counters(parse_counters(text)))
        workspace.update_state(is_resolving=True)
    if workspace.state.get("is_resolving"):
        workspace.update_state(is_resolving=not workspace.store_files("resolve", FILE_NAME))
    elif workspace.state["bases"]:
        workspace.store_files("save")
    elif (event := workspace.run_command("sync"))["report"].get("conflicts"):
        workspace.update_state(is_resolving=True)
    elif event["exit_status"] == 0:
        workspace.mark_unsaved(file)
        counters = [0] * COUNTER_COUNT
        if file.exists():
            counters = parse_counters(file.read_text())
            counters[zlib.crc32(workspace.state["name"].encode()) % COUNTER_COUNT] += 1
        workspace.write_file(file, format_counters(counters))
        workspace.store_files("save")


def check_text_merges(history: History) -> Violations:
    """No version has conflict markers, and a merge keeps every edit of every parent."""
    texts = {i: text for event in history.replies for i, text in event.get("texts", [])}
    merge_keys = {event["key"] for event in history.get_events("workspace_resolve")}
    for version_id in history.final_ids.intersection(history.path_ids[f"{TEXT_DEPOT}/{FILE_NAME}"]):
        version = history.versions[version_id]
        counters = parse_counters(texts.get(version_id, ""))
        if version["message"] in merge_keys:
            parents = [parse_counters(texts.get(parent, "")) for parent in version["parents"]]
            counters = [max(values) for values in zip(*parents, strict=True)]
        if texts.get(version_id, "").encode() != format_counters(counters):
            yield f"{version_id} does not have exactly the counters {counters}"
