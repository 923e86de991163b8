"""A release's workspace after a restore that has lost one of its versions."""

import pytest
from conftest import RELEASE_VERSION, run_scenario

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release suffices")


def test_rm_keeps_the_only_copy_of_a_lost_version():
    run_scenario("upgraded_workspace_removes_lost_version")


def test_status_names_a_lost_version_after_a_partial_sync():
    run_scenario("upgraded_workspace_removes_lost_version", "--status")


def test_lost_version_is_kept_and_named_after_the_release_has_synced():
    run_scenario("upgraded_workspace_removes_lost_version", "--sync", "--status")
