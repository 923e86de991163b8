"""A content counts as absent only if every node that may store it has said so."""

from random import Random

from cluster import compute_hash
from operations import MIB, get_reference, open_dev, run_cli, stage_contents


async def test_purge_of_a_hash_that_only_a_silent_node_stores_is_unavailable():
    async with open_dev(sites=3) as cluster:
        admin, silent = cluster.nodes[0].client, cluster.nodes[2]
        await admin.save_file("game/key", b"clean")
        await cluster.wait_until_converged()
        await stage_contents(silent.client, [({"path": "game/key"}, b"secret")])
        cluster.kill_nodes([silent])
        arguments = ("purge", "game/key", "--hash", compute_hash(b"secret"), "--yes")
        refusal = await run_cli(
            admin, *arguments, expected_status=1, DELTASTORE_RETRY_TIMEOUT_S="0"
        )
        assert refusal["error"] == "unavailable" and "nodes=c1" in refusal["message"]
        assert (await run_cli(admin, "inspect", "game/key"))["failed_nodes"] == ["c1"]


async def test_retry_under_a_full_storage_key_is_accepted_at_a_site_that_lacks_its_content():
    async with open_dev("--set", f"limits.storage_key_bytes_max={MIB}") as cluster:
        first, second = (node.client for node in cluster.nodes)
        base = await first.save_file("game/base", Random(1).randbytes(MIB - 20_000))
        await cluster.wait_until_converged()

        async def stage_content(client, seed):
            content = Random(seed).randbytes(30_000)
            header = {"path": f"game/{seed}", "base": {"version": get_reference(base)}}
            frame = (header | {"hash": compute_hash(content)}, content)
            return (await stage_contents(client, [frame]))[0]

        for client, seed in [(first, 2), (second, 3), (second, 2)]:
            assert "receipt" in await stage_content(client, seed), seed
        assert (await stage_content(second, 4))["failure"]["error"] == "too_large"
