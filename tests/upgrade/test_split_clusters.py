"""Forks of a layout that began under a release."""

import pytest
from conftest import RELEASE_VERSION, run_scenario


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="the script uses the commands of 0.3.0")
@pytest.mark.parametrize("options", [[], ["--late-upgrade"], ["--later-epoch"]])
def test_second_cluster_does_not_take_over_one_that_recovered_under_the_release(options):
    run_scenario("second_cluster_takes_over_after_upgrade", *options)
