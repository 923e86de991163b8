"""A user who has filled the disks can still be stopped."""

import os
from contextlib import ExitStack

from farms.mounts import mount_file_system
from operations import MIB, create_user, open_dev, run_cli


async def test_token_that_has_filled_the_disks_is_revoked():
    async with open_dev("--set", "inline_bytes_max=65536") as cluster:
        admin = cluster.nodes[0].client
        cluster.kill_nodes(cluster.nodes)
        with ExitStack() as mounts:
            for node in cluster.nodes:
                arguments = ("-t", "tmpfs", "-o", "size=48m,mode=700", "tmpfs")
                mounts.enter_context(mount_file_system(node.data_directory, *arguments))
            cluster.restart_nodes(cluster.nodes)
            await cluster.wait_until_ready()
            user, index = await create_user(admin, write=[""]), 0
            for size in (4 * MIB, 200_000, 20_000, 1000, 10):
                status = 201
                while status == 201:
                    index += 1
                    status = (await user.send_save("PUT", f"game/{index}", os.urandom(size))).status
                assert status == 507
            await run_cli(admin, "token", "revoke", "--user", "ada")
            assert (await user.read_file("game/1")).status == 401
