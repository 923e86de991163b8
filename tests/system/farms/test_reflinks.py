"""On a volume with reflinks, the cache and the workspaces share the blocks of their files."""

import os
import shutil
from random import Random

import pytest

from farms.mounts import mount_file_system, run_program
from operations import MIB, run_cli


@pytest.mark.parametrize("file_system", ["xfs", "btrfs"])
async def test_three_clones_and_the_cache_take_the_space_of_one(cluster, tmp_path, file_system):
    admin, image = cluster.nodes[0].client, tmp_path / "image"
    content = Random(1).randbytes(24 * MIB)
    await admin.save_file(f"{file_system}/large", content)
    run_program("truncate", "--size=1G", image)
    run_program(f"mkfs.{file_system}", image)
    with mount_file_system(tmp_path / "volume", "-o", "loop", image) as volume:
        image.unlink()

        def measure_used_bytes():
            run_program("sync", "--file-system", volume)
            return shutil.disk_usage(volume).used

        empty_bytes = measure_used_bytes()
        for name in "abc":
            arguments = ("clone", file_system, volume / name)
            await run_cli(admin, *arguments, DELTASTORE_CACHE_DIR=str(volume / "cache"))
            with (volume / name / "large").open("r+b") as file:
                assert file.read() == content
                os.pwrite(file.fileno(), b"an edit in place", 0)
        assert measure_used_bytes() - empty_bytes < 1.5 * len(content)
