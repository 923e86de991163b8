"""The files of a project with branches, as a function of its recorded steps.

A state maps each key to a generation. Only one branch increments a key, so a merge in any direction
must give each key its maximum. A key is a line of a text file, that file's name, a binary file, or
all files of `bulk/`. Lines return to earlier values, so a merge with a wrong base gives a wrong tree.
"""

import random
from functools import cache, lru_cache

from recorder import Json, hash_content

BRANCH_COUNT = 4
TEXT_COUNT = 3
LINES_PER_BRANCH = 2
# One file is above the 1 MiB that a mount reads at once, and one above the limit of `/v1/read`.
BINARY_SIZES = [700, 9000, 9000, 60_000, 1_300_000, 9000, 700, 4_400_000]
# More files than one tree page has. A change of them all is staged.
BULK_FILE_COUNT = 4200
BULK_PREFIX = "bulk/"
State = dict[str, int]
# The hash of each path, or None if its read failed.
Tree = dict[str, str | None]


def list_keys(branch: int) -> list[str]:
    """Returns the keys that `branch` increments, except `bulk`."""
    lines = range(branch, BRANCH_COUNT * LINES_PER_BRANCH, BRANCH_COUNT)
    keys = [f"line {text} {line}" for text in range(TEXT_COUNT) for line in lines]
    keys += [f"name {text}" for text in range(branch, TEXT_COUNT, BRANCH_COUNT)]
    return keys + [f"binary {index}" for index in range(branch, len(BINARY_SIZES), BRANCH_COUNT)]


def get_text_path(state: State, text: int) -> str:
    generation = state.get(f"name {text}", 0)
    return f"work/Text{generation % 2}/File{text}-{generation}.txt"


@lru_cache(maxsize=32)
def render_binary(project: str, index: int, generation: int) -> bytes:
    content = bytearray(random.Random(f"{project} {index}").randbytes(BINARY_SIZES[index]))
    edit = random.Random(f"{project} {index} {generation}")
    offset = edit.randrange(len(content) - 64)
    content[offset : offset + 64] = edit.randbytes(64)
    return b"\0" + content


def render_work_files(project: str, state: State) -> dict[str, bytes]:
    files = {}
    for text in range(TEXT_COUNT):
        lines = (
            f"[{text} {line}]\n\nvalue {line} = {state.get(f'line {text} {line}', 0) % 3}\n\n"
            for line in range(BRANCH_COUNT * LINES_PER_BRANCH)
        )
        files[get_text_path(state, text)] = "".join(lines).encode()
    for index in range(len(BINARY_SIZES)):
        generation = state.get(f"binary {index}", 0)
        # Every fifth generation is a deletion, after which the file has another name.
        if generation % 5 != 4:
            path = f"work/binary{index}-{generation // 5}.bin"
            files[path] = render_binary(project, index, generation)
    return files


def render_bulk_files(project: str, generation: int) -> dict[str, bytes]:
    return {
        f"{BULK_PREFIX}{index % 3}/{index}": f"\0{project} {index} {generation}".encode()
        for index in range(BULK_FILE_COUNT if generation else 0)
    }


def hash_files(files: dict[str, bytes]) -> Tree:
    return {path: hash_content(content) for path, content in files.items()}


def summarize_tree(tree: Tree) -> Tree:
    """Replaces the files of `bulk/` by one digest, which is None if one of their reads failed."""
    summary = {path: value for path, value in tree.items() if not path.startswith(BULK_PREFIX)}
    if bulk := sorted(item for item in tree.items() if item[0] not in summary):
        is_complete = all(value for _, value in bulk)
        summary[BULK_PREFIX] = hash_content(repr(bulk).encode()) if is_complete else None
    return summary


@cache
def summarize_bulk_files(project: str, generation: int) -> Tree:
    return summarize_tree(hash_files(render_bulk_files(project, generation)))


def compute_summary(project: str, state: State) -> Tree:
    work_tree = hash_files(render_work_files(project, state))
    return work_tree | summarize_bulk_files(project, state.get("bulk", 0))


def apply_step(states: dict[int, State], step: Json) -> State:
    """Returns the state that `step` gives its branch, or that its shelf gives a build."""
    state = dict(states.get(step["branch"], {}))
    for key, generation in states.get(step.get("source", -1), {}).items():
        state[key] = max(generation, state.get(key, 0))
    for key in step.get("keys", []):
        state[key] = state.get(key, 0) + 1
    if step["action"] != "shelve":
        states[step["branch"]] = state
    return state
