"""Nodes that missed a restore, and whose data directories an earlier release wrote."""

from backup.test_restore_history import erase_nodes
from cluster import wait_until
from operations import open_dev, run_cli


async def test_upgraded_node_without_a_record_stays_with_its_abandoned_site(tmp_path):
    async with open_dev(sites=3) as cluster:
        *survivors, lost = cluster.nodes
        admin = survivors[0].client
        await run_cli(admin, "backup", "create", tmp_path)
        cluster.kill_nodes([lost])
        await run_cli(admin, "site", "mark-lost", lost.site, "--yes")
        await run_cli(admin, "cluster", "status", "--wait", "60")
        # An empty catalog, as on a node that is no replica, without the files that 0.3.0 lacked.
        cluster.wipe_nodes([lost])
        cluster.restart_nodes([lost])
        await wait_until(lambda: cluster.find_status_problem([lost], is_abandoned=False))
        cluster.kill_nodes([lost])
        for pattern in ("*.owner", "has-*"):
            for path in lost.data_directory.glob(pattern):
                path.unlink()
        await erase_nodes(cluster, survivors)
        await run_cli(admin, "backup", "restore", tmp_path)
        for _ in range(2):
            cluster.restart_nodes([lost])
            await wait_until(lambda: cluster.find_status_problem([lost], is_abandoned=True))
            cluster.kill_nodes([lost])
