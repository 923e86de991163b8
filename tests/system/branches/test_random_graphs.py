"""`merge` against git, with branches of tags and of subdirectories, hidden branches and races."""

from pathlib import Path

import pytest

from branches.graphs import GraphHistory
from branches.test_random_histories import SEEDS
from operations import open_dev

WEIGHTS = {
    "tags": {"edit": 12, "branch": 1, "tag": 5, "merge": 9},
    "races": {"edit": 10, "branch": 2, "tag": 1, "merge": 8, "race": 4},
}


@pytest.mark.parametrize("workload", WEIGHTS)
@pytest.mark.parametrize("seed", SEEDS)
async def test_git_agrees(tmp_path: Path, seed: int, workload: str) -> None:
    async with open_dev() as cluster:
        history = GraphHistory(cluster.nodes[0].client, tmp_path, seed)
        try:
            await history.run_steps(60, WEIGHTS[workload])
        finally:
            print("\n".join(history.log), history.outcomes, sep="\n")
        assert history.outcomes["clean merges"]
