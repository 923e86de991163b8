"""New files that name the content that they are stored against."""

from cluster import Client
from operations import create_user, get_reference, send_json, stage_contents


async def test_base_gives_its_storage_key_and_shows_in_no_version(
    admin: Client, depot: str
) -> None:
    first = await admin.save_file(f"{depot}/v1", b"first" * 1000)
    base = {"version": get_reference(first)}
    [receipt] = await stage_contents(admin, [({"path": f"{depot}/v2", "base": base}, b"second")])
    entries = [
        {"path": f"{depot}/v2", "source": receipt},
        {"path": f"{depot}/v3", "source": {"base": {"staged": {"path": f"{depot}/v2", **receipt}}}},
        {"path": f"{depot}/v4", "source": {"base": base}},
    ]
    reply = await send_json(admin, "POST", "/v1/changes", entries=entries)
    versions = reply.get_json(201)["versions"]
    assert [version["size"] for version in versions] == [6, 6, 5000]
    for version in versions:
        assert (version["storage_key"], version["copied_from"]) == (first["storage_key"], None)
        await admin.check_version(version)


async def test_base_must_be_readable_or_staged_by_the_user(admin: Client, depot: str) -> None:
    base = {"version": get_reference(await admin.save_file(f"{depot}/secret", b"secret"))}
    user, path = await create_user(admin, write=[f"{depot}/public/"]), f"{depot}/public/a"
    [result] = await stage_contents(user, [({"path": path, "base": base}, b"guess")])
    assert result["failure"]["error"] == "forbidden"
    [receipt] = await stage_contents(admin, [({"path": path}, b"of another user")])
    for source, status, code in (
        (base, 403, "forbidden"),
        ({"staged": {"path": path, **receipt}}, 400, "invalid_request"),
    ):
        entries = [{"path": path, "source": {"base": source}}]
        (await send_json(user, "POST", "/v1/changes", entries=entries)).check_error(status, code)
    assert await admin.get_heads(path) == []
