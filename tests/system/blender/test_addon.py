"""The add-on in a real Blender window. `scenarios.py` has the steps, which run inside Blender."""

import asyncio
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import find_binary
from operations import create_user

SCENARIOS = Path(__file__).with_name("scenarios.py")


@pytest.mark.parametrize(
    "scenarios",
    [
        ["work_under_locks"],
        ["save_stale_scenes", "recover_session"],
        ["quit_with_edit", "keep_recovered_scene"],
        ["save_copy"],
        ["quit_with_written_edit", "save_in_second_session"],
        ["update_unlockable_scene"],
        ["use_old_versions"],
        ["save_textures"],
        ["save_stale_library"],
        ["save_library_twice"],
        ["save_as_backup_and_back"],
        ["save_after_terminal"],
        pytest.param(
            ["quit_after_save", "save_recovered_session"],
            marks=pytest.mark.xfail(strict=True, reason="a known issue"),
        ),
        pytest.param(
            ["save_library_after_terminal"],
            marks=pytest.mark.xfail(strict=True, reason="a known issue"),
        ),
        ["keep_restored_work"],
        ["keep_newer_texture"],
    ],
    ids=str,
)
async def test_scenario(cluster, tmp_path, scenarios):
    admin = cluster.nodes[0].client
    ann, bob = [await create_user(admin, user, write=[""]) for user in ("ann", "bob")]
    shutil.make_archive(tmp_path / "addon", "zip", Path(__file__).parents[3] / "blender")
    variables = {
        "BLENDER_USER_CONFIG": str(tmp_path / "config"),
        "BLENDER_USER_SCRIPTS": str(tmp_path / "scripts"),
        "DELTASTORE_BIN": find_binary(),
        "DELTASTORE_URL": admin.url,
        "DELTASTORE_TOKEN": ann.token,
        "COLLEAGUE_TOKEN": bob.token,
        "LP_NUM_THREADS": "1",
        "TMPDIR": str(tmp_path),
    }
    command = ["xvfb-run", "--auto-servernum", "--server-args=-screen 0 800x600x24", "blender"]
    command += ["--factory-startup", "-noaudio", "--python", SCENARIOS, "--", scenarios[0]]
    options = {"cwd": tmp_path, "env": os.environ | variables, "text": True, "timeout": 280}
    options |= {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    for scenario in scenarios:
        output = (await asyncio.to_thread(subprocess.run, [*command, scenario], **options)).stdout
        assert "The scenario has passed" in output and "Traceback" not in output, output
        # Quitting releases the lock of a file without changes.
        reply = await admin.send_request("GET", f"/v1/locks?prefix={scenarios[0]}/")
        assert len(reply.get_json()["locks"]) == (scenario == "quit_with_written_edit")
