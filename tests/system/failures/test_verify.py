"""`verify` checks the catalog of every node. The scenarios `verify_skips_*` damage one."""

from operations import create_user, open_dev, run_cli, send_json

TARGET = "/v1/verify/catalogs"


async def test_catalogs_are_verified_in_pages():
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        await cluster.wait_until_converged()
        results = (await send_json(admin, "POST", TARGET)).get_json()["results"]
        assert [result["node"] for result in results] == ["a1", "b1", "c1"]
        cursors = {"b1": results[1]["next_cursor"]}
        reply = (await send_json(admin, "POST", TARGET, cursors=cursors)).get_json()
        assert reply["results"] == [results[1] | {"next_cursor": None, "failure": None}]
        for cursors in ({"b1": "x"}, {"d1": "0"}):
            (await send_json(admin, "POST", TARGET, cursors=cursors)).get_json(400)
        user = await create_user(admin, read=[""])
        (await send_json(user, "POST", TARGET)).get_json(403)
        assert (await run_cli(user, "verify"))["catalog_count"] == 0
        assert (await run_cli(admin, "verify"))["catalog_count"] == 3

        cluster.kill_nodes(cluster.nodes[2:])
        (failure,) = (await run_cli(admin, "verify", expected_status=1))["failures"]
        assert (failure["path"], failure["error"]) == ("catalog of node c1", "unavailable")
