"""`merge`, `cherry-pick`, `undo` and `restore` on random histories, against git.

DELTASTORE_HISTORY_SEEDS=100..200 selects other seeds.
"""

import os
from pathlib import Path

import pytest

from branches.histories import History
from operations import open_dev

SEEDS = range(*map(int, os.environ.get("DELTASTORE_HISTORY_SEEDS", "0..3").split("..")))
WEIGHTS = {
    "picks": {"edit": 10, "branch": 2, "pick": 6, "undo": 4, "restore": 2},
    "merges": {"edit": 12, "branch": 2, "merge": 8, "cross": 3},
    "delays": {"edit": 12, "branch": 2, "delayed merge": 9},
    "all": {"edit": 12, "branch": 2, "merge": 6, "cross": 2, "pick": 4, "undo": 4, "switch": 2},
}


@pytest.mark.parametrize("has_copies", [False, True], ids=["inherited", "copied"])
@pytest.mark.parametrize("workload", WEIGHTS)
@pytest.mark.parametrize("seed", SEEDS)
async def test_git_agrees(tmp_path: Path, seed: int, workload: str, has_copies: bool) -> None:
    async with open_dev() as cluster:
        (tmp_path / "game").mkdir()
        history = History(cluster.nodes[0].client, tmp_path / "game", seed, has_copies)
        try:
            history.run_steps(40, WEIGHTS[workload])
        finally:
            print("\n".join(history.log), history.outcomes, sep="\n")
        assert history.outcomes
