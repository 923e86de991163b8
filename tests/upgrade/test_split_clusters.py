"""Forks of a layout that began under a release."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import RELEASE_VERSION

SCRIPT = Path(__file__).parents[1] / "scenarios/second_cluster_takes_over_after_upgrade.py"


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="the script uses the commands of 0.3.0")
@pytest.mark.parametrize("options", [[], ["--late-upgrade"], ["--later-epoch"]])
def test_second_cluster_does_not_take_over_one_that_recovered_under_the_release(options):
    command = ["timeout", "600", "unshare", "--net", "--mount"]
    command += ["--map-root-user"] * (os.geteuid() != 0)
    variables = {"PATH": f"{os.environ['PATH']}:/usr/sbin"}
    result = subprocess.run(
        [*command, sys.executable, SCRIPT, *options],
        env=os.environ | variables,
        stdin=subprocess.DEVNULL,
        check=False,
    )
    assert result.returncode != 1
    result.check_returncode()
