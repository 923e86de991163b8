"""Users who edit one text file, and a model of the three-way merge that `resolve` must compute.

The file has counters, of which each user increments one, so a merge has each counter's maximum. Its
settings are lines that any user inserts, changes, reverts or deletes.
"""

import random
import re
import zlib
from functools import cache

from history import TEXT_DEPOT, History, Violations, describe_event
from workspace import Workspace

FILE_NAME = "counters.txt"
TEXT_PATH = f"{TEXT_DEPOT}/{FILE_NAME}"
COUNTER_COUNT = 16
SETTING_COUNT = 12
# A setting with the value 0 has no line.
SETTING_VALUES = {0, 1, 2}


def format_values(values: list[int]) -> bytes:
    """`values` has the counters and then the settings."""
    lines = (f"value {i} = {v}\r\n" * bool(v or i < COUNTER_COUNT) for i, v in enumerate(values))
    return "".join(f"[{i}]\r\n\r\n{line}\r\n" for i, line in enumerate(lines)).encode()


def parse_values(text: str) -> list[int]:
    """Takes the highest value of a line that is on both sides of conflict markers."""
    values = [0] * (COUNTER_COUNT + SETTING_COUNT)
    for index, value in re.findall(r"value (\d+) = (\d+)", text):
        values[int(index)] = max(values[int(index)], int(value))
    return values


def edit_text_file(workspace: Workspace) -> None:
    if workspace.state.get("pending"):
        workspace.update_state(is_resolving=False)
    if not workspace.prepare_directory():
        return
    file = workspace.root / FILE_NAME
    text = file.read_text() if file.exists() else ""
    if "<<<<<<<" in text:
        workspace.update_state(is_resolving=True)
        workspace.mark_unsaved(file)
        workspace.write_file(file, format_values(parse_values(text)))
    if workspace.state.get("is_resolving"):
        workspace.update_state(is_resolving=not workspace.store_files("resolve", FILE_NAME))
    elif workspace.state["bases"]:
        workspace.store_files("save", *workspace.state.get("save_options", []))
    elif (event := workspace.run_command("sync"))["report"].get("conflicts"):
        workspace.update_state(is_resolving=True)
    elif event["exit_status"] == 0:
        workspace.mark_unsaved(file)
        values, options = parse_values(file.read_text() if file.exists() else ""), []
        if file.exists():
            values[zlib.crc32(workspace.state["name"].encode()) % COUNTER_COUNT] += 1
        if file.exists() and random.random() < 0.7:
            index = COUNTER_COUNT + int(SETTING_COUNT * random.random() ** 2)
            if random.random() < 0.5:
                values[index] = random.randrange(len(SETTING_VALUES), 2**60)
            else:
                values[index] = random.choice(list(SETTING_VALUES - {values[index]}))
                # The return to an earlier value has the same bytes as a stale editor buffer.
                options = ["--trust-parents"]
        workspace.update_state(save_options=options)
        workspace.write_file(file, format_values(values))
        workspace.store_files("save", *options)


class MergeModel:
    def __init__(self, history: History) -> None:
        self.history = history
        self.texts = {i: text for event in history.replies for i, text in event.get("texts", [])}
        self.merge_versions = cache(self._merge_versions)

    def get_values(self, version_id: str) -> list[int]:
        return parse_values(self.texts.get(version_id, ""))

    def find_bases(self, ids: list[str], other_id: str) -> list[str]:
        """Returns the common ancestors of `ids` and `other_id` that precede no other one."""
        history = self.history
        common = history.get_closure(ids) & history.get_closure([other_id])
        for version_id in history.list_ids(TEXT_PATH, common):
            common &= ~history.ancestors[version_id]
        return history.list_ids(TEXT_PATH, common)

    def has_one_result(self, ids: list[str]) -> bool:
        """With more heads or bases, `resolve` may also mark edits that one order would merge."""
        return len(ids) == 2 and len(self.find_bases(ids[:1], ids[1])) == 1

    def _merge_versions(self, ids: frozenset[str]) -> list[set[int]]:
        """Returns each line's results over all orders of merging `ids`; none if edits overlap."""
        if len(ids) <= 1:
            return [{value} for value in self.get_values(next(iter(ids), ""))]
        results: list[set[int]] = [set() for _ in range(COUNTER_COUNT + SETTING_COUNT)]
        for last_id in ids:
            others = ids - {last_id}
            bases = self.merge_versions(frozenset(self.find_bases(list(others), last_id)))
            lines = results, self.merge_versions(others), self.get_values(last_id), bases
            for result, our_values, theirs, base in zip(*lines, strict=True):
                for ours in our_values:
                    if ours == theirs or ours in base or not base:
                        result.add(theirs)
                    if theirs in base or not base:
                        result.add(ours)
        return results


def check_text_merges(history: History) -> Violations:
    """A merge is the three-way merge of its parents or the user's file, and has no markers."""
    model = MergeModel(history)
    resolves = {event["key"]: event for event in history.get_events("workspace_resolve")}
    for version_id in filter(history.final_ids.__contains__, history.path_ids[TEXT_PATH]):
        version, values = history.versions[version_id], model.get_values(version_id)
        if model.texts.get(version_id, "").encode() != format_values(values):
            yield f"{version_id} has conflict markers, or a line that no user wrote"
        if not (event := resolves.get(version["message"])):
            continue
        parents, is_manual = version["parents"], TEXT_PATH in event["bases"]
        maxima = [max(line) for line in zip(*map(model.get_values, parents), strict=True)]
        if values[:COUNTER_COUNT] != maxima[:COUNTER_COUNT]:
            yield f"{version_id} does not have the counters {maxima[:COUNTER_COUNT]}"
        if is_manual and version["hash"] != event["before"][TEXT_PATH]:
            yield f"{version_id} is not the user's merge: {describe_event(event)}"
        for index, results in enumerate(model.merge_versions(frozenset(parents))):
            is_decided = is_manual and not (results and model.has_one_result(parents))
            if values[index] not in results and not is_decided:
                yield f"{version_id} has {values[index]} in line {index}, not one of {results}"
    for event in history.get_events("workspace_resolve"):
        heads = event["shown_heads"].get(TEXT_PATH, [])
        is_marked = event["report"].get("overlapping") and model.has_one_result(heads)
        if is_marked and all(model.merge_versions(frozenset(heads))):
            yield f"the edits of {heads} do not overlap: {describe_event(event)}"
