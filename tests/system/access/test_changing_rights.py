"""Listings under denials that branches repeat, and rights that change between two requests."""

from pathlib import Path

from access.helpers import create_rule, edit_access
from access.test_rules import read_files
from operations import create_user, open_dev, run_cli


async def test_listings_skip_the_denied_files_of_branches_in_any_order(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        admin, source = cluster.nodes[0].client, tmp_path / "source"
        kim = await create_user(admin, "kim", read=["game"])
        # A scan steps over a short run of denied files, and seeks past a long one.
        names = ["a.txt", "secret.txt", "secret/shared/a.txt", "z.txt"]
        await run_cli(admin, "clone", "game/main", source)
        for name in [
            *names,
            *(f"secret/{kind}{index}.txt" for kind in "az" for index in range(40)),
        ]:
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_text("1")
        await run_cli(admin, "save", "-m", "Add", cwd=source)
        await admin.save_file("game/imported/secret/a0.txt", b"1")
        await admin.save_file("game/imported/a.txt", b"1")
        await run_cli(admin, "branch", "create", "game/imported", "game/hotfix")
        await run_cli(admin, "branch", "create", "game/main", "game/next")
        await run_cli(admin, "access", "add-branch", "game/main", "game/imported")
        await edit_access(admin, create_rule("deny", "kim", "game/main/secret"))
        await run_cli(admin, "access", "grant", "kim", "--read", "game/main/secret/shared")

        expected = ["hotfix/a.txt", "imported/a.txt"]
        expected += [f"{branch}/{name}" for branch in ("main", "next") for name in names]
        pages = await kim.get_pages("list", prefix="game/", limit=3)
        listed = [file["path"] for page in pages for file in page["files"]]
        assert listed == [f"game/{path}" for path in expected]
        await run_cli(kim, "clone", "game", tmp_path / "clone")
        assert sorted(read_files(tmp_path / "clone")) == expected
        changes = (await kim.send_request("GET", "/v1/changes?prefix=game/")).get_json()["changes"]
        assert [change["number"] for change in changes] == [5, 4, 3, 1]
        pages = await kim.get_pages("changes/1", prefix="game/", limit=1)
        listed = [version["path"] for page in pages for version in page["versions"]]
        assert listed == [f"game/main/{name}" for name in names] and pages[0]["is_partial"]
