"""A site rebuilds an erased node from its own parity, which obeys purges."""

import os
import subprocess
import time
from random import Random

from cluster import find_binary, gather_results, wait_until
from failures.test_disks import configure_disks, create_disks, save_histories, wait_for_disks
from operations import MIB, open_dev, run_cli

SHORT_INTERVAL = ("--set", "settings.parity_interval_s=1")


async def wait_until_covered(cluster):
    await cluster.wait_until_converged()
    start_s = time.monotonic()

    async def find_problem():
        for node in cluster.nodes:
            elapsed_ms = 1000 * (time.monotonic() - start_s)
            if (lag_ms := (await node.client.get_status())["parity_lag_ms"]) >= elapsed_ms:
                return f"node={node.name} has parity_lag_ms={lag_ms}"
        return None

    await wait_until(find_problem)


async def erase_nodes(cluster, nodes):
    cluster.kill_nodes(nodes)
    cluster.wipe_nodes(nodes)
    cluster.restart_nodes(nodes)
    await cluster.wait_until_converged()


async def find_fullest_node(nodes):
    statuses = await gather_results(node.client.get_status() for node in nodes)
    pairs = zip(nodes, (status["content_bytes"] for status in statuses), strict=True)
    return max(pairs, key=lambda pair: pair[1])


async def test_one_erased_node_at_every_site_loses_nothing():
    async with open_dev(*SHORT_INTERVAL, sites=3, nodes=3) as cluster:
        admin = cluster.nodes[0].client
        # Each triple of nodes owns some of these files.
        versions = await save_histories(admin, "game", [6 * MIB] + [5000] * 150)
        await wait_until_covered(cluster)
        await erase_nodes(cluster, [(await find_fullest_node(site))[0] for site in cluster.sites])
        for site in cluster.sites:
            await gather_results(site[0].client.check_version(version) for version in versions)
        assert await cluster.sum_status_field("lost_count") == 0
        assert await cluster.sum_status_field("parity_decoded_bytes") > 3 * 6 * MIB
        metrics = (await admin.send_once("GET", "/metrics")).body
        assert b"deltastore_parity_bytes " in metrics and b"deltastore_parity_lag_" in metrics


async def test_erased_node_and_lost_disk_are_rebuilt_without_the_wan(tmp_path):
    async with open_dev(*SHORT_INTERVAL, sites=2, nodes=4) as cluster:
        site, remote_site = cluster.sites
        directories = create_disks(tmp_path, ["d1", "d2"])
        configure_disks(site[0], directories)
        await wait_for_disks(site[0], directories)
        versions = await save_histories(site[0].client, "game", [9 * MIB] * 4 + [2 * MIB] * 44)
        await wait_until_covered(cluster)
        stored_bytes = await cluster.sum_status_field("content_bytes", site)
        assert (
            stored_bytes / 3 < await cluster.sum_status_field("parity_bytes", site) < stored_bytes
        )

        wan_bytes = await cluster.sum_status_field("wan_bytes_sent", remote_site)
        node, content_bytes = await find_fullest_node(site[1:])
        await erase_nodes(cluster, [node])
        assert (await node.client.get_status())["parity_decoded_bytes"] == content_bytes
        wan_bytes = await cluster.sum_status_field("wan_bytes_sent", remote_site) - wan_bytes
        assert wan_bytes < 0.1 * content_bytes

        await wait_until_covered(cluster)
        disks = await wait_for_disks(site[0], directories)
        lost = max(directories, key=lambda directory: disks[directory]["content_bytes"])
        lost.rename(tmp_path / "unmounted")
        await wait_for_disks(site[0], directories, failed=[lost])
        await cluster.wait_until_converged()
        decoded_bytes = (await site[0].client.get_status())["parity_decoded_bytes"]
        # A stripe with a member on the lost disk is at another node, so the disk's own parity is not needed.
        assert decoded_bytes == disks[lost]["content_bytes"]
        await gather_results(site[0].client.check_version(version) for version in versions)


async def test_parity_that_returns_from_before_a_purge_is_erased():
    async with open_dev(*SHORT_INTERVAL, sites=2, nodes=3) as cluster:
        admin, secret = cluster.sites[1][0].client, Random(1).randbytes(3000)
        # The only member of a stripe is its parity.
        version = await admin.save_file("game/key", secret)
        await wait_until_covered(cluster)

        def list_files_with_secret(node):
            paths = node.data_directory.glob("parity*")
            return [path for path in paths if secret[1000:1100] in path.read_bytes()]

        (parity_node,) = filter(list_files_with_secret, cluster.sites[0])
        cluster.kill_nodes([parity_node])
        await run_cli(
            admin, "purge", "game/key", "--version", version["id"], "--yes", expected_status=4
        )
        cluster.restart_nodes([parity_node])
        await wait_until(lambda: cluster.find_status_problem(cluster.nodes, erased_count=1))
        assert not any(map(list_files_with_secret, cluster.nodes))


def read_status_text(client):
    variables = {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token}
    command = [find_binary(), "cluster", "status", "--wait", "90"]
    return subprocess.check_output(command, env=os.environ | variables, text=True)


async def test_status_names_no_lag_until_parity_covers_the_older_contents():
    # The first complete update needs a second poll.
    async with open_dev("--set", "settings.parity_interval_s=3600", sites=2, nodes=3) as cluster:
        output = read_status_text(cluster.nodes[0].client)
        assert output.count("may lack contents of any age") == 2 and "behind" not in output
    async with open_dev(*SHORT_INTERVAL, sites=2, nodes=3) as cluster:
        await wait_until_covered(cluster)
        output = read_status_text(cluster.nodes[0].client)
        assert output.count("s behind") == 2 and "may lack" not in output
